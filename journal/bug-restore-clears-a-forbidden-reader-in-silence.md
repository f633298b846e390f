# A restore clears a forbidden reader in silence

- **Found by** a model that tested reports.
- **Showed:** An owner got 40 of 40 keys after it lost the tag. There was no finding and no `readers_incomplete`, and the audit exited with 0.
- **Steps:** Submit a job that requires a tag. Back up. Take the tag from A. Let B, the same person, read. Restore, and merge A and B.
- **Cause, by reading:** `directory/restart.go` dates a live job's end at the backup, so the tag looks retired after the end. That is right for the reads that survive, but `ShutOutSince` clears the lost ones too. The rule is new in `63bcba96`.
- **Open.** It was found too late for a fix to be tried.
- **Test:** `TestARestoreAdmitsThatAnOwnerWhoLostATagMayHaveRead`, which is expected to fail.

Its test in Go does not show it yet. Only the steps above, on real processes, have.
