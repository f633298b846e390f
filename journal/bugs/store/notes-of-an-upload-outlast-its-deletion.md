# The notes of an upload outlasted its deletion

- **Found by:** a model that tested the ledgers.
- **Showed:** Empty blobs under `uploads/`, named for the job, were left after `delete` had succeeded.
- **Cause:** They stayed until the ticket had expired, so that a sweep would find packs that came late. The sweep for leftovers has since done that without them.
- **Fix:** A deletion removes them.
- **Test:** `TestADeletionLeavesNoNoteOfItsUpload`.
- **Cost:** One more folder to delete for each job.

A model that tested this fix found that notes from before a restore stayed until the hourly sweep, since they lie under another incarnation. A deletion now removes those too, at the cost of a listing for each past restore. `TestADeletionLeavesNoNoteFromBeforeARestore` shows it.
