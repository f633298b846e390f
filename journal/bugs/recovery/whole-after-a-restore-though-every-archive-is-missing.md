# The status said "whole" after a restore on a store without the archives

- **Found by** a model that tested this release.
- **Showed:** `cluster status --wait` exited with 0, and named the job 15 s later.
- **Cause:** The first search ran while the directory was closed, and counted as done.
- **Fix:** The leader that opens a restored directory searches at once, and the status is not whole until it has.
- **Test:** `TestAnArchivedJobOutlastsTheRegisterAndAMissingArchiveIsNamedAtOnce`.
- **Script:** A backup now holds recent archives, which removed its set-up. The port in `scripts/bugs/recovery` takes them out of the backup.
