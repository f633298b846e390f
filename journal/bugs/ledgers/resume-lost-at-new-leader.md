# `resume` exited with 0 and did nothing under a new leader

**Found by** a model that tested commands during elections.

**Cause.** A new leader had no hold to answer yet, and the call took that for a stale notice. An answer was also lost if its entry failed.

**Fix.** The answer is to the [hold on record](stale-notice-acknowledges-overrun.md). The ledger repeats it until the log no longer has that hold, and otherwise returns an error, on which the client tries again.

**Test.** `TestAnAnswerThatIsLostWithItsLeaderIsNotTakenForDone`.
