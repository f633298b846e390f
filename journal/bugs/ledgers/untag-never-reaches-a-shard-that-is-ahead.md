# An `untag` never reached shards that were ahead of the directory

- **Found by** a model that tested restores.
- **Showed:** An owner without the tag got about 1,500 documents of jobs that required it.
- **Cause:** That of [the lost merge](merge-never-reaches-a-shard-that-is-ahead.md).
- **Fix:** The same: such a shard is a verdict.
- **Test:** `TestAShardOfAnotherHistoryIsAVerdictWhateverItsNumber`, `TestALogThatLacksWhatAnotherHasHeardIsAVerdictAndARestoreReconcilesThem` and `model/epochs.pml`.
