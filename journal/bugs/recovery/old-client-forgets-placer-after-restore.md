# After a restore, a customer on 7781b03 forgot its only placer

**Found by** a model that tried to break the fixes for rehearsals. The placer started half a minute after the ledgers, and a submit just then emptied the profile's list for good.

**Cause.** [Unproved placers](rehearsals-workers-join-real-cluster.md) went in a new field, and that release takes the old one for the whole list.

**Fix.** A placer passes on the address at which it was called, and the reply lists that one, since it plainly leads to this cluster (`news` in `control/entry.go`).
Workers [ran the same risk](../ledgers/fleet-forgets-unproved-placer.md).

**Tests.** `TestOnlyTheRestoreThatAnAddedPlacerServesTellsOfIt`, `TestARestoredClusterGivesAMachineOnlyThePlacersThatAreProved`.

**Cost.** Such a customer still forgets the other unproved placers, until a submit after their proof.
