# A killed restore left folders that looked complete

- **Found by** a model that tested the operator's tools, as a lead from the code.
- **Showed:** Every ledger's folder was in place while it had none, or a few, of the backup's copies of recent blobs. A cluster started from those could not put back an archive that the store had lost.
- **Cause:** The copies were handed out after the draft had been renamed into place, in a restore, a resumption and a rehearsal.
- **Fix:** They go into the draft (`setup.Extra`). A failure there, such as a full disk, now leaves no folder either.
- **Test:** `TestARestoredFolderIsWholeFromTheMomentThatItAppears`.
- **Cost:** None.
