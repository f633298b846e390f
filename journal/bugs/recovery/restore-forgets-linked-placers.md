# After a restore the status was whole without a placer

- **Found by** a model that tested the operator's tools.
- **Showed:** One of two placers never came back, and `cluster status` said that all was well.
- **Cause:** The placers that have linked are listed in each data folder, and a restore wrote new folders with no list.
- **Fix:** A backup or salvage has the list in `placers.sealed`, and a restore gives it to each ledger. A rehearsal has placers of its own, and gets none.
- **Test:** `TestARestoredClusterMissesAPlacerThatHasNotComeBack`, and `TestRestoredLedgersExpectTheSalvagedOnesPlacers`.
- **Cost:** The list is the backup's. A placer that was retired or moved since needs `cluster forget`, as the status says. One that first linked since, and any under a backup of `c84e5ac0`, is missed only once it has linked again.
