# Damage to one job's data stopped another job

**Found by** a model that tested workers. It showed in about half of the runs, as the jobs' order fell.

**Cause.** Each job has its own copy in the store, but the list of needs named one job for each file, and never another.

**Fix.** The list moves to another job's copy when the store refuses the one that it names. A shard does so among its own jobs, and a placer among the shards'. A machine tries the new copy at once.

**Test.** `TestADamagedCopyOfDataGivesWayToAnotherJobs`, `TestAShardNamesAnotherJobsCopyOfDataThatTheStoreRefuses`.
