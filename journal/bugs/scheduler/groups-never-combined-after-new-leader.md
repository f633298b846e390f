# A change of leader after a split left a group in no combine

**Found by** a model that killed ledgers while combines were cut up. The job stayed `running` for ever.

**Cause.** The new leader put the freed groups in its pool, and formed them again when the holder of the old combine reported. The kernel dropped the later command, and with it any new group that it named.

**Fix.** A leader regroups only the combines that it cut up itself. Its scan finds the groups of all others.

**Test.** `TestEveryGroupIsCombinedThoughALeaderIsLostAfterASplit`.
