# After a restore, a change of placers made machines forget the unproved ones

**Found by** a model that tried to break the fixes for rehearsals. The ledgers could not reach one placer. Another was added and then failed, and 0 of 8 workers were left.
Removing a placer did the like, and so did the restore alone to workers of `7781b03` that had missed a change.

**Cause.** A machine kept its [unproved placers](bug-rehearsals-workers-join-real-cluster.md) only if its list was exactly the present one. Any other was replaced by the proved ones alone.

**Fix.** The leader remembers which of its lists had unproved placers, and gives a machine with one of those the whole list. A list that it does not know is left alone while any is unproved (`control/placer_lists.go`).

**Test.** `TestARestoredClusterGivesAMachineOnlyThePlacersThatAreProved`.

**Cost.** A machine that missed a change before this leader's time hears of none until each placer that the status names is proved or removed.

**A wrong turn.** Sparing machines only while no placer was proved, which one `add-placer` ends.
