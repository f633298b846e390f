# A job's status gave no reason through a muster

**Found by** a model, on real processes.

**Cause.** The reason stood behind a test of the time since the last grant. The policy's clock stands still through a muster, so that time never passed.

**Fix.** The reason comes before that test.

**Test.** `TestAJobsStatusTellsOfAMusterFromItsStart`.
