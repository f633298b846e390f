# A rehearsal sent its operator to the real cluster's added placers

**Found by** a model that tested restores. Of ten owners who were revoked in a rehearsal, five were revoked in the real cluster.

**Cause.** A rehearsal inherits the added placers and tells of them. Tokens are good in both clusters, and a call went to any address.

**Fix.** The news says which incarnation gives it, and at which version. A caller asks an added placer who answers there before it sends a call or an upload, and passes over an earlier incarnation (`proto/api/added.go`).
A later one is accepted, so that a profile outlasts a restore with no placer of its token left. The profile keeps a list for each address in a token, where it kept one for the cluster.

**Tests.** `TestAnAddedPlacerGetsCallsOnlyForTheClusterThatNamedIt`, `TestARefusedTokenIsReportedWhenOnlyAnAddedPlacerIsLeft`.

**Cost.** One more round trip in each process for each added placer that it uses.

**A wrong guess:** that the ledgers cannot leave the list out, since nothing tells them a rehearsal from a restore to a copy of the store. [The placers can tell them](rehearsals-workers-join-real-cluster.md).

**Left.** The list that `7781b03` kept in a profile names no incarnation. [Only some tokens get it](silent-rehearsal-reaches-real-cluster.md).
