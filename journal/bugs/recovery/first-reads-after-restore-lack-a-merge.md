# The first statuses after a restore lacked an acknowledged merge

**Found by** a model that tested restores. Up to 20 of 20 reads that had waited for a shard showed no overrun.

**Cause.** A read waited only until the shard had the version that bound the job, which its copy in the backup had.

**Fix.** A read of a job that is in a shard also waits until that has applied the version at which the restored directory opened.

**Test.** `TestTheFirstReadsAfterARestoreWaitForTheShardToHearOfItsMerges`.
