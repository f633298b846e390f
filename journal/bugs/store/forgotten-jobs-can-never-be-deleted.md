# Jobs that `--register-lost` forgot could never be deleted

- **Found by** a model that tested this release.
- **Showed:** `delete --with-reruns` exited with 0 and left a rerun's archive. A later job's `delete` exited with 4.
- **Cause:** The directory did not know them, and the sweep spares any job with an archive.
- **Fix:** Such a restore takes back each job whose archive opens, for the customer who has its list. So its results can be read too.
- **Test:** `TestAnArchivedJobOutlastsTheRegisterAndAMissingArchiveIsNamedAtOnce`.
- **Cost:** That restore lists `archives/` once more. The job loses its name.
- **Left:** A job that had no archive: [fixed later](forgotten-upload-stays-in-the-store.md).
