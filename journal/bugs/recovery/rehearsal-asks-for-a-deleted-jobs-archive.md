# A rehearsal asked for a deleted job's archive

- **Found by** a model that tested this release.
- **Showed:** Its `cluster status` failed a sound backup, and told the operator to put the archive back.
- **Cause:** A rehearsal reads the register once, and searched the real store for as long as it ran.
- **Fix:** It searches for real jobs' archives only as it opens.
- **Test:** `TestARehearsalMissesNoArchiveThatTheRealClusterDeletes`.
