# A rehearsal's placer joined the real cluster

**Found by** a model that tested restores. `owners revoke` through the rehearsal's placer revoked the owner in the real cluster.

**Cause.** The copy of the store lists the real ledgers. A placer followed that list, linked to both incarnations, and took the higher term.

**Fix.** A placer links to one incarnation, and only after one of its ledgers has written a fresh trace that the placer then reads from its own store (`setup/witness.go`). Reading alone proves nothing, since a copy has everything.
While the store fails, it takes the ledgers in its config on trust, so that callers hear why, and asks again each second.

**Tests.** `TestARehearsalsPlacerNeverReachesTheRealCluster`, `TestOnlyALedgerThatWritesToThePlacersStorePasses`.

**Cost.** One write and one read of the store when a placer starts. The trace's key fits the placers' existing policy.
