# A ledger on a new disk admitted a revoked placer

Found by a model that tested the ledgers. The placer linked to a ledger that had started empty and reached no other.

**Cause.** With no list, any certificate was later than the list.

**Fix.** Such a ledger admits no placer until most of the directory's voters have answered with their data, or all have answered. A replica that is still catching up after a loss gives no list.

**Test.** `TestAnEmptiedLedgerAdmitsNoPlacerUntilItHasAskedTheOthers`.
