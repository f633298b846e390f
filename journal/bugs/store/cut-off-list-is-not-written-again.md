# A list whose write was cut off was not written again

- **Found by:** a model that tested the fix for cut-off claims.
- **Showed:** A ledger died between storing a part of a list and making its copies. The store then lost the part, for good.
- **Cause:** Lists had no intents. They once had, and the ledgers then finished even a write that the store had refused. After a restore that list counted as sent.
- **Fix:** A part has an intent again. A writer that outlives its failure asks the store, and withdraws the intent if the store says that it lacks the part. It leaves an earlier try's intent alone. So only a write that may have happened is finished.
- **Cost:** For each part of 1 MiB, a second sync on its keepers and three more questions. The bytes still cross to a keeper once, since it makes its copy from its intent.
- **Tests:** `TestAListThatWasCutOffIsWrittenAgain`, `TestAListThatTheStoreRefusedLeavesNoIntent` and `TestAListCrossesToItsKeeperOnce`. `TestAListThatTheStoreRefusedIsNotWrittenLater` and the recorder's checker are unchanged.
- **What stays:** A store that fails a write, says that it lacks the blob, and stores it later, has a blob with no copy. No job opens on it. And if the store is wholly away when the write fails, the list is written once it is back, as the first request could have been.
