# `results` gave up on an archive that was steadily loading

**Found by** a model that tested the core under faults.

**How it showed.** A ledger needed 35 s to read a finished job's archive. `results` exited with 5 after 20 s, and blamed a missing leader. The load went on, but was dropped before the next try, which failed alike.

**Cause.** Only the call for large results was judged by its headway. And an archive loads under a context of its own, so its headway reached nobody who waited.

**Fix.** `Call.WaitsForStore` names the calls that only read, and may need a blob of any size. The ledger and the caller both go by it. Whoever waits for a load hears of its headway.
A store's 429 or 5xx used to count as headway. That would have kept these calls waiting for an hour on a store that refuses everything, so it counts no longer.

**What went wrong.** At first every reply between ledgers passed for headway, so `results --patience 5s` waited up to an hour for an archive that could not be written. The script `large-archive-never-ends` showed it.
A reply now counts only after its first second. We also tried to let a failed attempt renew no patience, but the slow load then failed again. `TestResultsGiveUpInTheirTimeOnAnArchiveThatCannotBeWritten` guards that.

**Cost.** Such a call holds its account's share of pages for as long as the load moves.

**Tests.** `TestResultsComeFromAnArchiveThatTakesMinutesToLoad` and `TestAnAnswerThatAsksForAnotherTryIsNoHeadway`. The first passed without the fix at first, since the simulator's usual customer waits far longer than the command.
