# A whole salvage was stopped as rolled back

- **Found by** a model that tested the operator's tools.
- **Showed:** The first honest machine stopped every shard, with a stamp of shard 7.
- **Cause:** A half-made shard had stamped machines, and the salvage made its number again, empty, in the same incarnation.
- **Fix:** [The number of a shard that was never ready stays used](restore-drops-shards-after-an-undone-add.md).
- **Test:** `TestARestoreKeepsEveryReadyShardAndGivesNoOtherNumberAgain`.
