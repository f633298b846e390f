# A saved config found no ledger

- **Found by:** a model that tested changes of membership.
- **Showed:** Once the first ledgers had all been replaced, `cluster` commands and `backup` failed with the config that the manual says to keep.
- **Cause:** Only servers read the store's list of ledgers.
- **Fix:** Commands read it too, if no ledger that they know leads the directory.
- **Test:** `TestCommandsFindTheLedgersInTheStoreIfAConfigNamesOnlyFormerOnes`.
- **Cost:** A command takes up to 1.5 s longer while a ledger is silent. With such a config it needs the store.
