# Old modules stayed in a worker's memory

**Found by** a model that tested workers: 711 MiB of 384, after 20 jobs that were all deleted.

**Cause.** The cache held 32 modules of any size, for good, and no account knew of them. Nor did any count a sandbox's own overhead, or the idle sandboxes beside a task of the built-in function.

**Fix.** Modules and sandboxes' overhead count against `--memory` when a task starts beside others. Whenever the worker takes memory, idle modules and sandboxes that no longer fit are dropped.
Idle modules keep a quarter of it at most, for 10 minutes. Files of data that wait for a part no longer hold 4 MiB each. The script's worker now holds 69 MiB.

**Not chosen.** Giving modules only what running tasks leave free would have had a full machine compile one at every change of job.

**Cost.** Where memory is what bounds a machine, fewer tasks run at once: one of a Go module counts about 290 MiB, where it was 256. A dropped module is fetched and compiled again.

**Test.** `TestModulesOfPastJobsKeepOnlyAShareOfTheMemory`, `TestAModuleGoesWhenItsRoomIsNeededOrItIsLongUnusedButNeverWhileItRuns`.
