# A restore on a copy of the store let an owner pass the cap

- **Found by** a model that tested restores.
- **Showed:** A rerun was lost with the store, and repeated. An owner had up to 143 groups under a cap of 100, and the audit passed.
- **Cause:** Stamps count only within an incarnation, and nothing else showed the age of the store.
- **Fix:** Keys and heartbeats carry a watermark of the register, which machines show to the next incarnation. Reruns of earlier uploads are held until a muster's worth have shown one that the store had, or the operator vouches. One that it lacked bars them for good.
- **Test:** `TestARestoreOnAnOldStoreRunsNoEarlierUploadAgain`, `TestARestoreOnTheLatestStoreNeedsOnlyItsFleet` and `TestALateMachineOverrulesTheOperatorsWordForAnOldStore`.
- **Why not stamps:** A stamp's MAC covers the machine's number, which a restore may change. A watermark names no machine, and idle machines get one too.
- **Cost:** 26 bytes in each reply with keys, and in heartbeats. With the fleet gone, or a history of `c84e5ac0` alone, a rerun needs `cluster vouch`.
- **What failed:** The rerun command first waited for the evidence itself, and timed out on a paused fleet, which sends no heartbeat. The job is now admitted and held. A least of two witnesses also held up a fleet that a merge had made one owner.
