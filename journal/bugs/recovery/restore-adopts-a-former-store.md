# Restored ledgers adopted a former store

- **Found by** a model that tested the operator's tools.
- **Showed:** The store had moved, and `clusters/` had been removed from the former one, as the manual asks. Ledgers restored with an old config wrote a new identity there and opened. The placer refused them, and the status said only that it was down.
- **Cause:** A data folder that is restored or empty has never seen the identity. It was treated as one from before identities, which may claim any store that has its register.
- **Fix:** Marks came in the same release as identities, so a store with the cluster's marks is not from before them, and is not claimed. The rule is on the store's side, so it covers empty disks and old backups too. The status names the missing file.
- **Test:** `TestAnUpgradedClusterClaimsOnlyAStoreThatItUsed`, and `TestARestoreDoesNotOpenAFormerStore`.
- **Cost:** A restore on a store that has truly lost `clusters/` waits for that file, as running ledgers do.
