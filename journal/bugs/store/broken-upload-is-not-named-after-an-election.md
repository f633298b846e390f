# After an election, a job whose upload had broken off gave no reason

- **Found by:** CI, in which `TestAnUploadThatBreaksOffIsDealtAsFarAsItCameAndThenResumed` failed once at a load of about 100.
- **Showed:** For a minute after the ledgers had crashed, the job dealt nothing and its status had no reason. With the test's machines made 4 to 15 times slower, and the policy's state printed, one run of 18 failed the same way.
- **Cause:** The upload was named only once every attempt was late. A job's times count only when a leader has timed more results than there are attempts out. Here the crash came before the old leader had, and the new one had fewer results left to time than the 152 tasks that one owner kept.
  So those were late only while their machine said that it had no work, and the test passed only if all twelve happened to say so at once. The rule is older than the last release.
- **Fix:** A job that has dealt all that it can of an unfinished upload names that after 5 s with no grant, whatever its attempts are doing. Nothing that is dealt has changed, nor has `stalled`.
- **Cost:** A slow upload of long tasks can show this reason in place of the pace.
- **Tests:** `TestABrokenUploadIsNamedWhileMachinesKeepItsTasks`, and `TestAJobWithCardsLeftDoesNotBlameItsUpload` for the other side.
- **Wrong guesses:** the fixes for suspensions of the same day, and a new leader's wait of 120 s for lost attempts.
