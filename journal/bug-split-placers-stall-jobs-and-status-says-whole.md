# The status said "whole" while each placer reached only some ledgers (partly open)

- **Found by:** a model that tried to break [an earlier fix](bug-leader-without-placers-stalls-jobs.md).
- **Showed:** With one placer linked to ledger 1 and the other to the rest, jobs were held for owners and the status exited with 0.
- **Cause:** Ledgers' counts of placers were compared, and were equal.
- **Fix:** Placers have [names](bug-placers-behind-nat-pile-leads-on-one-ledger.md), and the status names each ledger that lacks any.
- **Test:** `TestLedgersThatEachLackAnotherPlacerAreNamed`, `TestPlacersAreComparedByTheirOwnNamesAndNotByAddressOrNumber`.
- **Still open:** Machines do not leave such a placer, so a job that needs owners from both waits until the links are mended. The script of this name shows it, and is expected to fail. No fix was tried.
