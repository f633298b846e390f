# A program sent a cancelled job's documents, and that job could still be rerun

**Found by** a model that read the code of releases.

**How it showed.** Only in a test. The same documents had two budgets.

**Cause.** When releases were moved to just before the opening, only the command's were. What a program's comparison passed over was never released.

**Fix.** Every opening releases what its comparisons have passed over.

**Test.** `TestAProgramThatSendsAnUnreadJobsDocumentsEndsItsReruns`.

**Cost.** None.
