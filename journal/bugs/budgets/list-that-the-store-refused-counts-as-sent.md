# A list that the store had refused counted as sent after a restore

- **Found by:** a model that tested the fix for [cut-off claims](../ledgers/cut-off-claim-is-not-written-again.md), which caused it.
- **Showed:** The store refused a list, and the submit failed. The ledgers wrote the list later, and after a restore its documents needed `--fresh-budget`.
- **Cause:** A list's first part had an intent, which is carried out after any error.
- **Fix:** Lists have no intents. A list that is written late does harm, and one of a job that never opened is lost with none.
- **Test:** `TestAListThatTheStoreRefusedIsNotWrittenLater`.
- **Left open:** `cut-off-list-is-not-written-again`, shown by `TestKnownAListThatWasCutOffIsWrittenAgain`. A ledger that died cannot tell a list that was lost from one that never arrived.
