# The lead was handed to a ledger with a slow store

Found by a model that tested the ledgers. Terms rose by 12 to 15 a minute, and some group had no leader for a fifth of the time.

**Cause.** The choice of an heir ignored `StoreAils`.

**Fix.** A leader whose own store is well does not hand the lead back to a peer whose store ails, and heirs are ranked by that too.

**Test.** `TestTheLeadIsNotHandedToANodeWhoseStoreAils`.
