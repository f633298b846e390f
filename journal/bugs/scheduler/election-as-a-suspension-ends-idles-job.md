# An election just as a suspension ended idled the job for two minutes

- **Found by:** a model that tried to break the fixes for suspensions.
- **Showed:** Four of 12 machines were suspended with tasks in hand, and the ledgers restarted just after they were let back. The job finished 126 s later, against 10 s with no restart.
- **Cause:** The new leader never saw the bar, so it took the dropped tasks to be under way. With no cards left nothing brought those machines' bids to the shard, and it reminded a machine only of what was lost.
- **Fix:** When an attempt that an earlier leader dealt is found abandoned, its owner is called once, and the machine is reminded of it. So is one that a missing key has interrupted.
- **Cost:** A copy of such an attempt comes 1.5 s later. The rest is as for any machine: it takes 25 s of silence to abandon an attempt, and one that is slow to answer the call is copied from spare reads.
- **Test:** `TestANewLeaderCallsBackMachinesWhoseSuspensionHasJustEnded`.
