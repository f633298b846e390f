# A restore with the kept config opened on the store's former place

**Found by** a model that tested restores. The store had been moved by copying. The restored cluster undid a revocation, lost a job, and said that it was whole.

**Cause.** A copy has the cluster's identity, and nothing compared the placers' store with the ledgers'.

**Fix.** Placers serve only ledgers that [show that they share their store](rehearsal-changes-the-real-cluster.md), so no call reaches such ledgers, and the status says that no placer has linked.
`restore` names the store, and the manual's move leaves no identity behind. If the placers' configs are old too, nothing can tell the former store from a copy that is meant.

**Test.** `TestARehearsalsPlacerNeverReachesTheRealCluster`.
