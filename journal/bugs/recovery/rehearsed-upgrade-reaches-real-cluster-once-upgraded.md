# A rehearsal's commands reached the real cluster once that began a later life

**Found by** a model that tested restores. The real cluster was upgraded while a rehearsal ran. Of ten owners who were then revoked in the rehearsal, six were revoked in the real cluster.

**Cause.** A caller took any later incarnation behind an added placer for a restore of its own cluster.

**Fix.** It first asks the token's own placers, and passes over the later incarnation if one of them serves the one that named it (`proto/api/added.go`).

**Test.** `TestALaterIncarnationGetsNoCallWhileTheTokensOwnPlacerServesTheOneThatNamedIt`. An earlier test's case that asked for this very bug now asks for the opposite.

**Cost.** After a restore or an upgrade, a call through an added placer waits for each of the token's own to answer or fail, until the profile has news of the new life.

**Left.** [A rehearsal whose placer does not answer](silent-rehearsal-reaches-real-cluster.md).
