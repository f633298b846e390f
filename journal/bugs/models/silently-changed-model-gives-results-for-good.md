# A model that had changed in silence gave results for good

**Found by** a model that tested workers. One bit changed between two jobs, and the second was held as not deterministic.

**Cause.** A process hashed a file once, and then went by its size and time.

**Fix.** It is hashed again for each further job, and before a task that starts an hour after the last time. A silent change between two checks still reaches results, which other owners refute: that is the known issue `silent-change-between-checks`.

**Test.** `TestDataIsReadAgainForEachJobAndEachHour`.

**Cost.** One reading of the model for each job and hour, in which the machine starts no task with it. Hashing it for each result would cost more than most tasks.
