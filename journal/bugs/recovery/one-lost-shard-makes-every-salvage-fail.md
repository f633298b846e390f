# One shard with no disk made every salvage fail

- **Found by** a model that tested the operator's tools.
- **Showed:** Nothing was written, so no finished job could be reached.
- **Cause:** `Salvage` returned the first error.
- **Fix:** It saves that shard as empty, names it, and exits with 1.
- **Test:** `TestASalvageSavesTheRestIfAShardHasNoDisk`.
