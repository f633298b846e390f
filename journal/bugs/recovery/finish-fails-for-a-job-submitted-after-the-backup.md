# `finish` failed for a job that the backup lacked

- **Found by** a model that tested this release.
- **Showed:** It exited with 4 and gave no row, though `submit` and `rerun` advised it.
- **Cause:** The directory answered "not found" for the results of a lost job.
- **Fix:** It answers with an empty last page.
- **Test:** `TestABackupOutlastsTheStoresLastWritesAndALaterJobCanBeFinished`.
