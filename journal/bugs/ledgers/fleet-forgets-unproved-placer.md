# After a restore, a change of placers made machines forget the unproved ones

**Found by** a model that tried to break the fixes for rehearsals. The ledgers could not reach one placer. Another was added and then failed, and 0 of 8 workers were left.
Removing a placer did the like, and so did the restore alone to workers of `7781b03` that had missed a change.

**Cause.** A machine kept its [unproved placers](../recovery/rehearsals-workers-join-real-cluster.md) only if its list was exactly the present one. Any other was replaced by the proved ones alone.

**Fix.** The leader finds a machine's list from its digest, and [applies one rule to it](../recovery/fleet-never-hears-of-new-placer-after-restore.md).

**Test.** `TestARestoredClusterGivesAMachineOnlyThePlacersThatAreProved`.

**Wrong turns.** Sparing machines only while no placer was proved, which one `add-placer` ends. Leaving alone a list that the leader had not seen, which kept new placers from it.
