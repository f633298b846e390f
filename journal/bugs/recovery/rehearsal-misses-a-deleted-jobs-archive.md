# A rehearsal called a deleted job's archive missing

- **Found by** a model that tested restores.
- **Showed:** Reading a job that the real cluster had since deleted told the operator to put its archive back.
- **Cause:** A rehearsal read the real register only as it opened.
- **Fix:** When a real job's archive cannot be read, it reads the register again, and takes the deletion over.
- **Test:** `TestARehearsalMissesNoArchiveThatTheRealClusterDeletes`.
