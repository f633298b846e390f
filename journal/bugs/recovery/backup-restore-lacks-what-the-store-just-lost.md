# A backup lacked an archive that the store then lost

- **Found by** a model that tested restores.
- **Showed:** `results` exited with 1 after the restore, though the old disks had copies.
- **Cause:** Only a salvage took the ledgers' copies along.
- **Fix:** A backup downloads them from each ledger that answers, but for the register's.
- **Test:** `TestABackupOutlastsTheStoresLastWritesAndALaterJobCanBeFinished`.
- **Cost:** A backup grows by ten minutes' archives and large results.
