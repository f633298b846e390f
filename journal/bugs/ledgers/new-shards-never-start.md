# New shards never started after a full disk

- **Found by:** a model that filled ledgers' disks.
- **Showed:** `cluster add` never finished, and the new shard's replicas advised a restore.
- **Cause:** A failed creation left an empty folder, which the next start opened as a lost disk.
- **Fix:** A folder with no log or snapshot counts as none, so the layout decides whether it is created or refilled.
- **Test:** `TestANewShardIsMadeThoughItsFirstCreationFailed`.
