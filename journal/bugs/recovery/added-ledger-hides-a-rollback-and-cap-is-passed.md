# A ledger that was added after the snapshot hid a rollback

- **Found by** a model that tested the operator's tools.
- **Showed:** Owners had up to 102 groups under a cap of 80, and no verdict came.
- **Cause:** The spared ledger gave the first shard its later log back, so no stamp was lacking. The directory only refused that shard's polls until its own version had passed.
- **Fix:** [A shard that is ahead of the directory is a verdict](../ledgers/merge-never-reaches-a-shard-that-is-ahead.md).
- **Test:** `TestAShardOfAnotherHistoryIsAVerdictWhateverItsNumber`, `TestALogThatLacksWhatAnotherHasHeardIsAVerdictAndARestoreReconcilesThem` and `model/epochs.pml`.
