# At the upgrade, ledgers from before an earlier restore claimed the life

**Found by** a model that tried to break the fixes for restores. They took the placer, and a revoked token worked.

**Cause.** Earlier releases ended no incarnation. One that saw a later life in the register spared it, as perhaps a rehearsal, and went on to serve.

**Fix.** Until some life is claimed, a ledger that finds a later incarnation opens no replica, and says why (`ledger/rivals.go`). The later one then ends it.

**Test.** `TestLedgersThatTheLastReleaseRestoredOverDoNotServeAfterTheUpgrade`.

**Cost.** A cluster that once rehearsed on its real store must move that rehearsal's folder out of `register/` at the upgrade.
