# A salvage went on in a store that had never heard of it

- **Found by** a model that tested restores.
- **Showed:** The store was a copy from before the salvaged ledgers' own restore. `restore` said that every job goes on, and no submit or ruling worked again.
- **Cause:** A mark that is absent, with no receipt, passed for one that was never made, and every log reaches that.
- **Fix:** Jobs go on only if the store's latest life is the salvaged incarnation's, or it names none and has the directory's mark. Otherwise the restore is a true one.
- **Test:** `TestASalvageDoesNotGoOnInAStoreThatHasNeverHeardOfIt`. The rig of that package's tests now claims the life that its directory has begun, as a ledger does.
- **The other branch,** a mark and no life, has `TestASalvageGoesOnInAStoreThatHasItsDirectorysMarkAndNoOthersLife`.
