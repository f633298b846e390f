# `finish` needed an archive that the store had lost

- **Found by** a model that tested restores, as a lead.
- **Showed:** `finish` failed as `results` did, until the archive was put back.
- **Cause:** It reads the job's results to learn which groups lack rows.
- **Fix:** If the cluster answers that those are damaged, it runs every group. To take that for "no results" was not enough:
  - A saved local row always stands, and would hide an accepted one once the archive is back. These rows are marked, and give way.
  - Other reads pass over the loss only once such a `finish` has ended, or lost rows would show as pending.
  - Another function is refused at first, since it would relabel documents that had sound labels.
  - After a merge the status needs the archive too. The rows are then written, and the exit code is 7.
- **Tests:** `TestAJobWhoseArchiveAnOldStoreLacksCanBeFinished`, `TestFinishMakesTheRowsOfALostArchiveAndAdmitsWhatAMergeLeavesUnknown`.
- **Cost:** An optional field and an empty file in the job's folder. One lost segment of large results has the whole job run again.
