# A leader with a read-only store kept the lead

Found by a model that tested the ledgers. Every submit failed while the store refused the writes of the directory's leader alone.

**Cause.** An idle leader only reads its mark, and a submit failed before it wrote an entry.

**Fix.** The [comparison of ledgers' stores](leader-with-slow-store-keeps-lead-and-no-job-starts.md) tries a write in the top folder that was refused, and goes on until one succeeds.

**Test.** `TestALedgerAilsOnlyWhileAPeersStoreIsMuchBetter`.

The first fix deleted a trial's blob only after a write that succeeded, and `k15`'s script found one left under `keys/`. A ledger that dies during a trial can still leave one, which holds only its own name. `TestJobsGoOnBesideOneAilingLedger` has whole ledgers meet this fault, and a slow store.
