# New shards met old marks after a salvage

- **Found by** a model that tested the operator's tools.
- **Showed:** Shards 7 and 8 never started, and every ledger was shown as halted.
- **Cause:** The salvage freed abandoned shards' numbers, and kept their marks.
- **Fix:** [Those numbers stay used](restore-drops-shards-after-an-undone-add.md).
- **Test:** `TestARestoreKeepsEveryReadyShardAndGivesNoOtherNumberAgain`.
