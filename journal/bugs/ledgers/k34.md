# K34: a stalled or saturated leader loses an election (no promise broken)

- **Found by:** the project's own records. A model then wrote a trigger for the disk.
- **Showed:** a leader whose disk does not answer while it reads old entries for a follower stops its heartbeats. The other two elect a leader while it still waits, and no confirmed command is lost.
- **Why it is no bug:** to its peers that ledger is paused, and a pause may cost time. Nothing promises that there is no election.
- **Test:** `TestALeaderThatStallsWhileFeedingAFollowerIsReplacedAndNothingIsLost`. `TestNoConfirmedCommandIsLostUnderRandomFaults` has pauses at random.
- **Not tried:** ledgers that are all saturated by their own work. Pauses stand in for that, and say nothing of how much time it costs.
