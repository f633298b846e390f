# A leader with a slow store kept the lead

Found by a model that tested the ledgers. At 1 s a request for the directory's leader alone, every submit failed until it was killed.

**Cause.** Only one call for the mark that failed, or took 3 s, made a leader give way.

**Fix.** A ledger whose request has failed, or has been small and taken 250 ms, tries one like it, and has its peers do the same. If a peer is three times as quick twice in a row, it takes the new handicap `Ailing`, until that has not been so for ten looks. Failures alone would not do: followers write nothing, so they always look well, and a store that is bad for all would send the lead round.

**Test.** `TestALedgerAilsOnlyWhileAPeersStoreIsMuchBetter`.

**Cost.** While a store is bad for all, each ledger makes a few more small requests every 5 s.
