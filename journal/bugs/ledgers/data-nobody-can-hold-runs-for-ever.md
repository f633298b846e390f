# A job whose data fitted no disk stayed `running`

**Found by** a model that tested data. The status said that volunteers were fetching it, and none was.

**Cause.** The wait for data turned the rule for stalls off, and had no end of its own.

**Fix.** The job is held for owners while fewer have the data or are fetching it than dealing needs, with the number that would be enough. Hours no longer halve the share below the owners who could finish the job.

**Test.** `TestAJobWhoseDataNobodyCanHoldIsHeldUntilEnoughOthersCome`.
