# On a full store, documents that were rerun could not be deleted

**Found** by a model that tested the blob store through a proxy that refused new blobs.

**Cause.** `--with-reruns` deleted the runs one by one, and the last run's charges had to be saved first, in case the documents stayed.

**Fix.** One call, `Client.DeleteRuns`, names all the runs, and saves no charges if the documents go too. Deleting the last rerun alone still needs room, since no owner may get a new budget, and now says that nothing is deleted yet.

**Test.** `TestDocumentsThatWereRerunCanBeDeletedFromAFullStore`.

**Cost.** A new call in the protocol.
