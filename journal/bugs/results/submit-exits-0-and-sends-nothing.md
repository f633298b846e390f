# `submit` carried on a cancelled job, and exited with 0

**Found by** a model that tested the customer's commands. After Ctrl-C and `cancel`, it printed the cancelled job's ID and sent nothing.

**Cause.** The job was released, but its folder was still taken for an interrupted upload.

**Fix.** A released job's folder is passed over, and the documents are sent. Where `submit` only completes a cancelled job's folder, it says so and exits with 6.
That left no way to complete the folder of an unread job without sending it again, so `finish` now does that itself, from the roll.

**Test.** `TestAnInterruptedUploadOutlastsAnotherLoginAndGivesWayOnceCancelled`, `TestAJobThatWasCancelledDuringItsUploadIsFinishedWithNothingSent`.
