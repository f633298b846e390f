# A restore let a revoked owner back in by her first invitation

**Found by** a model that tested restores. She was given every document of a new job.

**Cause.** The two accounts were merged, and each kept its own standing.

**Fix.** `directory/namesakes.go` settles names once the whole register is read. The later account keeps the name, and the earlier takes its standing and quota. It loses its token if the later one's was reissued, which holds for customers and operators too.

**Test.** `TestAnOwnerWhoIsInvitedAgainUnderALikeNameIsOneOwnerWithOneStanding`.
