# The status said whole while no placer had the store

Found by a model that tested the ledgers. Every job stood still, and `cluster status` exited with 0.

**Cause.** Placers told the ledgers only of failed uploads.

**Fix.** A placer looks for the store's identity every 5 s, and reports two failures in a row as it attends. The status names it.

**Test.** `TestAPlacerThatCannotUseTheStoreIsNamed`.

**Cost.** That request.
