# A leader with a full disk kept the lead

**Found by** a model that read the ledgers' code, and left a test that was expected to fail. A job with large results waited beside two sound ledgers.

**Cause.** The disk's refusal was no handicap. It also lapsed after 5 s, so as a handicap it would have passed the lead to and fro.

**Fix.** The refusal stands until a trial of the same length succeeds, and the ledger ails meanwhile. If all disks are full, the lead goes round once and stays.

**Test.** `TestALeaderWhoseDiskTakesNoLargeResultsGivesWayUntilItDoes`.

**Cost.** The status names such a disk also after the job has ended.
