# The drills and the simulator missed a key that followed a suspension

**Found by** the model that wrote the independent check.

**Cause.** They dated a key by its request, and a bid may stand from before the suspension. The drills could not suspend anybody at all.

**Fix.** Once a suspension or a revocation is acknowledged, each open job's transcript is read. A key that the owner gets before it is lifted must be charged there already.
That needs no clock. It misses only a deal between the acknowledgement and the reading. Drills have the event `suspend`.

**Test.** The checker's stories, and `TestOnRealProcesses/suspended_owners_get_no_key`. With a bug planted that deals to one bid of each barred machine,
10 of 80 seeds failed, and the first of them by the new check alone. The product passed it.

**Still unchecked.** The independent check leaves out data, disputes, changes of membership, quotas, `rerun --failed` and wrong clocks. A missing fsync is seen only by the simulator, where it is a planted bug.
