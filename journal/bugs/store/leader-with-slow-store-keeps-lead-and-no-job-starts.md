# A leader with a slow store kept the lead

Found by a model that tested the ledgers. At 1 s a request for the directory's leader alone, every submit failed until it was killed.

**Cause.** Only one call for the mark that failed, or took 3 s, made a leader give way.

**Fix.** A ledger whose request has failed, or has been small and taken 250 ms, tries one like it, and has its peers do the same. If its best of four looks in a row took three times as long as its peers' worst, it takes the new handicap `Ailing` for 10 s. Failures alone would not do: followers write nothing, so they always look well, and a store that is bad for all would send the lead round.

**Test.** `TestALedgerAilsOnlyWhileAPeersStoreIsMuchBetter`.

**Cost.** While a store is bad for all, each ledger makes a few more small requests every 5 s.

The first fix went by two single looks, and any later one prolonged the handicap. On a disk that stalled for all, every ledger then ailed for minutes. A ledger that ails is now also no better peer. The test is `TestAStoreThatStallsUnevenlyForAllMakesNobodyAil`. Four looks alone still failed it, so a slow ledger now gives way only to a peer whose requests take under 250 ms. If all are slower than that, the slowest may go on leading.
