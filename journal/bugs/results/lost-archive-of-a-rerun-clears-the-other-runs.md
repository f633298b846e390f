# A middle run's lost archive cleared the other runs

- **Found by:** a model that tested reports.
- **How it showed:** The first run's status lost the middle run's forbidden reader, and told of no gap.
- **Cause:** `forbiddenInOtherRuns` passed over a damaged archive, and the dry run gave the problem to that run's line alone.
- **Fix:** Every run's status and line, and `given`, say that the record is incomplete.
- **Test:** `TestOtherRunsAdmitThatAMiddleRunsArchiveIsLost`.
- **Cost:** `given` exits with 7 until the archive is back. `results` exits with 0, since its rows are whole.
