# A job whose key or packs were lost stopped its shard's other jobs, after an election

**Found by** a model that followed up two suspicions, with workers of two cores on quick tasks. Eight sound jobs on the same shard had no grant after 150 s.

**Cause.** A new leader lets each machine hold 16 tasks until it has delivered some. Machines held more than that of the stuck job, and could deliver none.
They [give back one](unreadable-job-stops-its-shards-jobs.md) whose pack is lost, which was too few, and know nothing of a job without a key.

**Fix.** A machine may hold one task more than earlier leaders dealt it, if that is over 16, or the leader has lacked the key of one for two minutes. So that the kernel has a place for that, other deals stop at 127.

**What failed.** At first every machine got that place. The independent check then saw one that never reports hold 17 tasks, where 16 are promised.

**Cost.** A machine that has earned more than 16 places gains one at each election. While the stuck tasks pass what a machine may hold, it runs the shard's other jobs one task at a time: those eight took 162 s beside lost packs, and 10 s beside a lost key.

**Test.** `TestANewLeaderDealsOtherJobsToMachinesThatHoldAllTheyMayOfAStuckOne` and `TestElectionsGainAHoarderNothing`.
