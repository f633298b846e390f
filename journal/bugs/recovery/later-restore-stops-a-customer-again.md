# A later restore stopped a customer again

- **Found by** the recorder, with seed 9403.
- **Showed:** A customer was stopped once after a restore on an old store, and once more after each restore from a backup older than that stop.
- **Cause:** The register had the loss, and not who had been told.
- **Fix:** A stop takes a version, and the piece that has it lists those who were told, by their first tokens.
- **Test:** `TestALaterRestoreStopsACustomerAgainOnlyForAnotherLoss`. `TestARestoreOnAnOldStoreRunsNoEarlierUploadAgain` and `TestAfterARollbackAndAnyRestoreNoEarlierUploadRunsOrIsSentAgain` demanded the second stop, and now demand that there is none. That stop was also the proof that the loss outlasts a restore, so the first now demands one of a customer who was never told.
- **Cost:** An optional field in the register and in the directory's snapshot.
