# The status said "whole" while each placer reached only some ledgers (partly open)

- **Found by:** a model that tried to break [an earlier fix](bug-leader-without-placers-stalls-jobs.md).
- **Showed:** With one placer linked to ledger 1 and the other to the rest, jobs were held for owners and the status exited with 0.
- **Cause:** Ledgers' counts of placers were compared, and were equal.
- **Fix:** Placers have [names](bug-placers-behind-nat-pile-leads-on-one-ledger.md), and the status names each ledger that lacks any.
- **Test:** `TestLedgersThatEachLackAnotherPlacerAreNamed`, `TestPlacersAreComparedByTheirOwnNamesAndNotByAddressOrNumber`.
- **Second fix:** Jobs still stalled, since each ledger had as many placers as the others and kept its leads. Now all ledgers pick the same one as reached best, and any that lacks half of that one's placers gives way.
  A placer that reaches no leader calls itself unfit, so machines that have left it do not go back. `TestMachinesGatherAtOnePlacerWhenNoneReachesEveryLedger` and `TestLedgersAgreeOnWhichOfThemPlacersReachBest` test that.
- **Still open,** as `machines-stay-at-placer-that-lacks-a-ledger`: a ledger that lacks fewer than half keeps its leads, or one missing link each would pile them all on one ledger. Machines at such a placer then miss its shards.
  To the placer that looks like a shard with no quorum, and sending machines away for that would stop every other shard's jobs too.
