# A forgotten rehearsal ended a running cluster at its first outage

**Found by** a model that tried to break the fixes for restores. The real ledgers lost the store for 30 s, and were ended for good.

**Cause.** A restored cluster that got an answer asked again, for ever, so one silence outweighed any number of answers.

**Fix.** It records the answer in its log, and never opens. The operator's next act is a new `restore`. Only a mark that a leader has written counts as an answer.

**Test.** `TestARestoreEndsOnlyLedgersThatHadStoppedAndThoseForGood`.

**Cost.** Starting restored ledgers before the old ones have stopped takes a second restore. A rehearsal on the real store that starts during an outage still ends the cluster: that cannot be told from a real restore.
