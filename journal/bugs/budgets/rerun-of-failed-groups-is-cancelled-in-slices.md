# A rerun of failed groups was cancelled in slices

- **Found by:** a model that tested jobs in slices.
- **How it showed:** `rerun --failed` of a sliced job with large results was cancelled as holding more documents than it had declared.
- **Cause:** The client declared the documents to run for the whole job, and the ledger shared them among the slices by their groups. The slice with a large family got too little room in the store.
- **Fix:** The client declares each slice's documents. A slice for which none are declared gets room for the most that it could have.
- **Rejected:** Giving each slice all the documents that the others' groups cannot account for. That needs no new field, but can reserve as many times the quota as there are slices.
- **Cost:** `submit` has a new optional field.
- **Tests:** `TestARerunDeclaresTheDocumentsThatEachSliceRuns`, `TestEachSliceOfARerunGetsRoomForItsOwnDocuments`.
