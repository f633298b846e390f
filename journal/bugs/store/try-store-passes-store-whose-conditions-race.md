# `try-store` passed a store whose conditional writes are not atomic

**Found** by a model that tested the blob store on SeaweedFS 4.09, where most races had two winners.

**Cause.** The trial made its writes one after another.

**Fix.** It races two writes from one version: 48 times in `try-store`, and 8 times when a ledger starts, or 48 once the store has failed. `try-store` races `If-None-Match` too.

**Test.** `TestAStoreWhoseConditionsRaceOrWhoseListingsAreEmptyIsRefused`.

**Cost.** A ledger starts up to 2 s later on SeaweedFS 4.18.

**What failed.** Four writers in each race made `try-store` take minutes there, because each loser waits 2 s or more for a lock. Two writers showed 4.09's fault as often (96 of 100), and a loser that is kept waiting now ends the races.
