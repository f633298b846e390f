# A leader whose entries stalled kept the lead

Found by a model that tested the ledgers. With its large packets dropped, a ledger led for 100 s and committed nothing.

**Cause.** Heartbeats have their own connection, and nothing watched whether entries arrived.

**Fix.** A leader steps down once a majority of other voters answer, say that they are well, and have taken no entry for 5 s. It stands aside in the election, and has a handicap for 30 s, and then until a quorum answers a padded message on the entries' connection.

**Test.** `TestALeaderWhoseEntriesDoNotArriveGivesWayUntilTheyDo`.

**Cost.** The messages between ledgers have two more flags. A link that takes over 5 s for one entry costs an election.

The first fix watched only entries. The simulator's `TestJobsGoOnBesideOneAilingLedger` showed that a submit stalls at its copies before it writes one. So every leader now sends each voter 10 KiB every 2 s, and steps down 9 s after a quorum last answered that.

Those messages shifted the replicas' simulation, and the plant of a store that ignores versions then lost a command in only 2 seeds of 80, none among the test's 20. The test is unchanged. Its checker is stricter: it also fails on any write that takes a mark back.
