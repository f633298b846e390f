# Connections that asked for nothing stopped a ledger, and a placer

- **Found by** models that tested long uptimes, and the leads of a study: `leaked-health-checks-stop-a-ledger` and `silent-connections-stop-a-placer`.
- **Showed:** A monitor that never closed its connections to `/readyz` took all of a ledger's files, and the ledger exited and blamed its disk. 8,300 silent connections kept a placer from accepting any other for 30 s.
- **Cause:** The metrics port had no bound at all. The main port had 8,192 places for handshakes, and stopped accepting when they were taken. That is also more files than a small ledger has, and connections that were idle after a request had no bound but time.
- **Fix:** Package `lobby` holds such connections for both ports. When it is full the oldest makes way: first one that has been silent for 250 ms, then an idle one, then one that has been half way through for 2 s. If all are younger the newcomer waits, so a fleet that reconnects does not push itself out. A placer whose files are all taken also closes one of them, before it turns anybody away.
- **Bounds:** 128 at the metrics port, or a sixteenth of the files. 8,192 at the main port, or a quarter of a ledger's files. Other servers' connections leave the lobby once their certificates are seen.
- **Rejected:** A shorter time limit, which only raises the rate that it takes. Refusing newcomers, which is the bug.
- **Cost:** A lock for each new connection, and for each request of a client that has no other open.
- **Test:** `TestConnectionsThatAreNeverClosedTakeFewFilesAndKeepOutNoCheck`, `TestSilentAndIdleStrangersMakeWayForANewcomer`, `TestConnectionsThatSayNothingKeepNobodyOut` and `TestWhoeverLosesLeastMakesWayAndANewcomerKeepsItsPlaceForAWhile`. `TestConnectionsThatSayNothingCannotTakeThePlacersOwnFiles` demanded that the last of 31 be closed. It now demands that one is, since that may be the first.
