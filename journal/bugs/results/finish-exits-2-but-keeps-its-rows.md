# `finish` exited with 2 after it had saved rows

**Found by** a model that tested the customer's commands. 420 of 500 rows stayed.

**Cause.** Each group was checked only when it was run.

**Fix.** All that lack a row are checked first. If the input changes after that, the exit code is 7.

**Test.** `TestFinishRefusesAKeptDocumentThatHasChangedAndSavesNothing`.

**Cost.** `finish` reads the job's rows, and the documents that it runs, twice.

**What failed.** Only changing the exit code: `TestACopyOfTheFolderKnowsAChangedDocument` rightly wants 2 for a wrong input.
