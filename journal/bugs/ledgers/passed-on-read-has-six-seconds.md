# A read that was passed on had six seconds

**Found by** a model that read the ledgers' code, and left a test that was expected to fail. Large results never came from a slow store through a placer that could not reach the directory's leader.

**Cause.** The leader's headway did not reach the ledger that had passed the call on.

**Fix.** Such a call asks for interim answers, as a placer's does, and each counts as headway.

**Test.** `TestAReadOfASlowStoreThatALedgerPassesOn`.
