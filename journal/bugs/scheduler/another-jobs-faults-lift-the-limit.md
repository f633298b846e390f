# One customer's job took away the margin of another's

**Found by** a model that tested the margin. A job in which no attempt failed had a limit of 176, where `plan` gave 100.

**Cause.** The limit left out owners with a poor score, and a machine has one score for all of a shard's jobs.

**Fix.** The limit goes by the directory, the accounts and the memory that machines lend. Nor does it go by declined data or a broken sandbox, which another job can cause as well.

**Cost.** A tight job whose owners really keep failing, or have too little disk, is now held until the hour has passed or it is resumed.

**What failed.** Letting a machine that wakes from a rest take other jobs' calls first changed nothing that could be measured. A neighbour's faults still cost time.

**Tests.** `TestNoOtherJobRaisesALimit`, seeded, and `TestDisksThatHoldAnotherJobsDataRaiseNoLimit`.
