# After a restore, machines never heard of a new placer

**Found by** a model that tried to break the fixes for restores. One placer was lost, and so stayed unproved. After `add-placer` and a rolling restart, 0 of 8 workers knew the new one. No release had it.

**Cause.** [The fix before](../ledgers/fleet-forgets-unproved-placer.md) left alone any list that the present leader had not seen. It was the third to guess at a machine's list, of which a heartbeat gives only a digest.

**Fix.** `layout.PlacersFor` has the rule for machines and callers alike: each proved placer, and each unproved one that they have. The directory keeps the addresses that were listed since the restore,
and any leader finds a machine's list by trying every choice of them (`control/placer_lists.go`). Workers did not change, so those of `7781b03` are covered.

**Tests.** `TestAMachineHasEachProvedPlacerAndTheUnprovedThatItHad` tries every course of four changes, each with a new leader. `TestARehearsalOfManyPlacersTeachesNoneOfThem`.
The fix before had changed a test to expect that a machine with one unproved placer learns another. It expects again that it does not.

**Cost.** Up to 8,192 digests at an election or a change of placers, while one is unproved.

**Left.** A list that is not found gets all the added placers, unproved ones too, since less could strand its machine. That is a worker of `7781b03` with a placer that was removed before the backup, or any where over 13 were listed.
A rehearsal's own machines start with no list, so theirs are found, unless it has itself added or removed over 13 placers, or they run `7781b03` and were [kept from an earlier one](second-rehearsal-hands-out-real-placers.md).
