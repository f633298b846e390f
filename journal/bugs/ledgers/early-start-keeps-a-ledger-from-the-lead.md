# A ledger that started just before its store was handed no lead for 10 s

Found by CI, where `TestALedgerThatStallsInBurstsGivesWayAndIsNamed` failed. It then did in 3 runs of 24. No release has it.

**Cause.** In a new cluster, a ledger may read its marks before the store has the cluster's identity. That one failure made its store ail for 10 s, and a new rule hands no lead to a node whose store ails. Where both others had started so, the slow ledger had no heir. Added logging showed that in all three failures.

**Fix.** A failure before a replica's first sound read counts for a second only. A slow call counts as before.

**Test.** `TestANodeThatStartedJustBeforeItsStoreIsSoonHandedTheLead`. The test that failed is unchanged.

**Cost.** None known. A later failure at every heir still keeps a slow leader in place for 10 s, as the rule intends.
