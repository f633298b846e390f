# One customer's many jobs with data kept others from starting

**Found by** a model that tested data, from a lead in the code.

**Cause.** Machines are told of 64 files, which were the first 64 in the order of the shards.

**Fix.** [Idle data](parked-job-blocks-other-jobs-data.md) gives up its place first, and then customers take turns. A job that no known owner has the memory for is held, and not listed.

**Test.** `TestCustomersTakeTurnsInTheListOfData`.
