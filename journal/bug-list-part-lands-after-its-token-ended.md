# A part of a list lands after its token has ended (open)

- **Found by:** a model that checked that every call which changes anything is in the tests of ended tokens. It was shown in the simulator only.
- **Showed:** `put-list` waited at the store with part 1 for an open job. Its token was reissued, the call went on, and the new token could read the part.
- **Cause:** Part 0 counts only by a later command, which checks the token. The parts that list what a job of an earlier release kept follow the job's own, and count once they are stored. Nothing reads such parts of any other job.
- **Test:** `TestALaterPartOfAnOpenJobsListIsNotStoredAfterItsTokenHasEnded`, which is expected to fail.
- **Why it is open:** No fix was tried. A further check before the write leaves the write itself, which can be as late as it likes. A deletion after it can be lost, or land late and remove a rightful part.
  A whole fix needs a command that admits each such list, a name for each attempt so that a refused one does not take the place, and a record of that which outlasts a restore.
