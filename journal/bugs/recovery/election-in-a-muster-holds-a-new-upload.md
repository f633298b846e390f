# An election during a muster held a new upload for good

- **Found by** a model that ran the tests under load.
- **Showed:** After a restart with the fleet gone, an upload from a second after the start still waited three minutes later.
- **Cause:** A new leader of the directory took every upload so far for an earlier one.
- **Fix:** A ledger remembers which version the directory gave for the start, for as long as the same call lasts, and tells the next leader. The log's record would not do, since a rollback to within the muster keeps it.
- **Test:** `TestAnElectionDuringTheMusterLeavesANewUploadNew`.
