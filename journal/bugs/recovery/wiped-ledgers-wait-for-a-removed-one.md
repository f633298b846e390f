# Ledgers on empty disks waited for one that had been removed

- **Found by** a model that ran the recorder, on seed 31002.
- **Showed:** A ledger was removed, and its config destroyed as advised. Later every disk was lost. The others started empty, served nothing, and told the operator to start the removed one.
- **Cause:** A group catches up from the store only once all its members have answered. An empty ledger knows only its config's layout, and an old disk the one of its time. The removal was only in the log that they were waiting to fetch.
- **Fix:** If no disk has the directory's log, and the store lists other ledgers than a ledger knows of, it replays that log from the store in memory, and learns the layout. It does not while any replica of the directory has halted for a rollback, since the store may then be of another history.
- **Rejected:** Putting the whole layout in the store's list of ledgers. That is only a hint, with no seal, and a forged version would never be replaced. Waiting for a majority alone, which could pass over the one disk that has more than the store.
- **Cost:** In that case each ledger reads the directory's log once more.
- **Test:** `TestLedgersThatHaveForgottenARemovalDoNotWaitForTheOneThatLeft`, with empty disks and with old ones.
