# A slow snapshot was followed by another, for ever

Found by a model that tested the ledgers. After 18 minutes and three snapshots a ledger had not caught up.

**Cause.** The log was kept for a follower for 120 s, also while its snapshot was on its way.

**Fix.** It is kept for as long as the follower is being sent a snapshot or gains, up to three times the log's usual most.

**Test.** `TestAFollowerWhoseSnapshotTakesMinutesNeedsOnlyOne`.

**Cost.** That disk on the leader, where deleted jobs' entries also stay for longer meanwhile.
