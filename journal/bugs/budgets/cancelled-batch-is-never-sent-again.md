# A batch that was cancelled unread was never sent again

**Found by** a model that tested the Go client and batches. `submit` answered the whole export with the later `--only-new` job, which had half of it, and exited with 0.

**Cause.** A job that was given these documents was taken to have them.

**Fix.** It stands for the input only while every document is in some job, and without `--only-new` only if it has them all.

**Test.** `TestABatchThatWasCancelledUnreadIsSentAgain`.
