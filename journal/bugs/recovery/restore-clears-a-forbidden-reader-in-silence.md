# A restore cleared a forbidden reader in silence

- **Found by** a model that tested reports.
- **Showed:** An owner got 40 of 40 keys after it lost the tag. There was no finding and no `readers_incomplete`, and the audit exited with 0.
- **Steps:** Submit a job that requires a tag. Back up. Take the tag from A. Let B, the same person, read. Restore, and merge A and B.
- **Cause:** `directory/restart.go` dates a live job's end at the backup, so the tag looked retired after the end. That is right for the reads that survive, but `ShutOutSince` cleared the lost ones too. The rule was new in `63bcba96`.
- **Fix:** The lost reads are cleared only if every enrollment still had the tag when that life ended.
- **Test:** `TestARestoreAdmitsThatAnOwnerWhoLostATagBeforeItMayHaveRead`. It replaces an expected failure that never showed the bug, since its readers were invited after the backup and so were not cleared.
- **Wrong at first:** Tags that were set again after the backup, and retired after the restore, gave a false warning. No job seemed to have ended under them, so they were not remembered.
  And to demand that the merge had cleared the job too gave one in 4 runs of 10: it lists no job in whose surviving record the owner read nothing.
