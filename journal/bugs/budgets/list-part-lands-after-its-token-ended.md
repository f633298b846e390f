# A part of a list lands after its token has ended

- **Found by:** a model that checked that every call which changes anything is in the tests of ended tokens. It was shown in the simulator only.
- **Showed:** `put-list` waited at the store with part 1 for an open job. Its token was reissued, the call went on, and the new token could read the part.
- **Cause:** Part 0 counts only by a later command, which checks the token. The parts that list what a job of an earlier release kept follow the job's own, and count once they are stored. Nothing reads such parts of any other job.
- **Fix:** A later part of an open job goes into the directory by a command, which checks the token, and counts from then. Reads fall back on it until the store has it, when a second command lets it go.
  A customer has one such place. A call that finds it taken stores that part first, so one that was cut off holds up nothing. A part is confirmed only once the store has it, so a restore needs no record of this.
- **Tests:** `TestALaterPartOfAnOpenJobsListIsNotStoredAfterItsTokenHasEnded` and `TestAPartThatWasAddedAndCutOffStandsAndHoldsUpNoOther`.
- **Cost:** Such parts pass through the directory's log, one at a time for a customer, and all by its leader. That is only for what is added to a list that the store has, as what an earlier release's job kept is. Each later part of an open job costs a listing. The directory's version 7 has one more command, and up to 1 MiB for each customer whose call was cut off.
- **Wrong guess:** The first form took every later part of an open job. A model that tested it found that a lost list which is sent again then went through the log: a million documents took a ledger from 100 MB to 340. `TestALostListThatIsSentAgainIsNotHeldInTheDirectory` covers that.
- **Ways that fail:** A further check before the write leaves the write itself, which can be as late as it likes. A deletion after it can be lost, or land late and remove a rightful part.
