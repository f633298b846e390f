# After a restore, a worker that missed a placer's move has no added placer

**Found by** a model that tried to break [the fix for a second rehearsal](../recovery/second-rehearsal-hands-out-real-placers.md). A worker was off while an added placer moved, and came on after a true restore, before the new address was proved.
It got an empty list, was off again until its token's placer was retired, and was stranded.

**Cause.** That fix. The worker names only the placers that stay, and so hears only of the proved ones.

**Open.** The worker has an address that the ledgers do not list, and they list one that is unproved. So it is in a second rehearsal, where the unproved one is the real cluster's.
Keeping that address for when nothing else answers is no way out, since nothing answers once a rehearsal is stopped.

**Why the fix stays.** Without it a rehearsal's machines enrol in the real cluster, and read its jobs. With it this worker loses only an address that was withdrawn, and is placed like any that had no added placer: it hears at its first heartbeat after the proof.

**Test.** `TestKnownAMachineThatMissedAPlacersMoveHasNoneUntilItIsProved` is expected to fail.
