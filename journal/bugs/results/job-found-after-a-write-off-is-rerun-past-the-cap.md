# A job that turned up after a write-off was rerun past the cap

- **Found by** a model that tested the fix of [the sleeper](../recovery/sleeper-condemns-a-later-sound-restore.md).
- **Showed:** Machines proved a store old. A later copy's blobs were added, and its backup restored. A job of that copy repeated a lost rerun, and an owner read 144 groups under a cap of 100.
- **Cause:** A write-off silences the watermarks of earlier lives, and marked only the jobs that were known then.
- **Fix:** A restore notes the first life that had each job, by the backup and the register's pieces, and marks every job of a life that is written off.
- **Test:** `TestAJobThatTurnsUpAfterItsLossWasWrittenOffIsNotRunAgain`, which also reruns a later upload.
- **Cost:** Such a job cannot be rerun even if the copy that turned up was the latest. The directory's entries and snapshots have one more optional field each, used only until a restore opens.
