# `delete --with-reruns` made others report a loss

- **Found by:** a model that tested [the fix before](rerun-that-a-deletion-overtakes-blames-the-store.md) with racing commands.
- **Showed:** For a moment `status` said that the exposure was incomplete. And `cluster status` could exit with 1 for 5 s, naming a deleted rerun's archive.
- **Cause:** The reruns are deleted first, and leave no charges, so a call between that and the upload's deletion found none. And the upload's deletion removed the charges that a rerun's archiver had just written, before it looked at them.
- **Fix:** A call that misses a record while all of the runs are being deleted is repeated. An archiver that misses its blob asks whether its job is still wanted.
- **Tests:** `TestAJobThatIsBeingDeletedWithItsRerunHasLostNoRecord` and `TestARerunThatIsDeletedWithItsDocumentsWhileItIsArchivedIsNoProblem`. A model that tested the fix forced the first on real programs, and got no false report from about 2,900 racing commands.
- **Cost:** Such a call waits for the deletion. If that is cut short, the record is incomplete until it is repeated, and the status says so.
