# A follower that was resting kept a leader whose entries did not arrive

- **Found by:** a model that tested the ledgers. One had had a slow store, or a pause of 1 s, and the status said "whole". The leader then got a wrong MTU, and calls failed for minutes.
- **Cause:** A leader stepped down only if a quorum of the other voters had no handicap at all. A rest from leading keeps nobody from taking entries.
- **Fix:** A rest no longer counts. A follower that is slow or ailing counts toward the election too, if no large message reaches it and the sound followers would have made a quorum with the leader.
- **Tests:** `TestALeaderWhoseEntriesDoNotArriveGivesWayThoughAFollowerHasOtherTrouble` and `TestTheLeadDoesNotGoRoundWhileNobodysEntriesArrive`.
- **Wrong guess:** The first form let a leader that had stalled, and was elected again, step down by the new rule too. With all lines bad there was then an election every few seconds.
