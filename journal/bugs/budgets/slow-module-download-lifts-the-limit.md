# A module's slow download doubled a job's reads, and lifted its limit

- **Found by:** a model that tested volunteers' tasks.
- **Showed:** A module of 15 MB took 150 s to reach volunteers who limit their downloads. Every attempt was written off after 120 s, each machine got a fault, and the limit rose to the cap.
- **Cause:** A run holds a core while it waits for its module, and `Foresee` told that time as work. The shard takes only "no work yet" for a wait.
- **Fix:** A task tells of work only while its group is open. So a wait for the module, for the data, or for the compiler is a wait. The shard's rules are unchanged, so a false claim of waiting gains what it did.
- **The same kind:** A task that was put back, to fetch its record again or to wait for a core, kept telling its old work, and now tells that it waits. One with saved work said nothing until it had read that, however long its input took after a restart. It now says after a minute that it waits.
- **Cost:** None. Workers of `525c1981` still tell the download as work, which the shard cannot see through.
- **Tests:** `TestATaskThatWaitsForItsModuleOrItsDataTellsOfNoWork`, `TestATaskThatWaitsToStartAgainTellsOfNoWork` and `TestATaskWhoseSavedWorkStaysUnreadSaysThatItWaits`. `TestATaskThatHasNotBegunIsNotLost` and `TestAMachineThatNeverBeginsKeepsItsTaskForAnHourAtMost` already covered the shard's side.
