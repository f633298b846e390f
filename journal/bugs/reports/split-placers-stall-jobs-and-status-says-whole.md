# The status said "whole" while each placer reached only some ledgers

- **Found by:** a model that tried to break [an earlier fix](../scheduler/leader-without-placers-stalls-jobs.md).
- **Showed:** With one placer linked to ledger 1 and the other to the rest, jobs were held for owners and the status exited with 0.
- **Cause:** Ledgers' counts of placers were compared, and were equal.
- **Fix:** Placers have [names](../ledgers/placers-behind-nat-pile-leads-on-one-ledger.md), and the status names each ledger that lacks any.
- **Test:** `TestLedgersThatEachLackAnotherPlacerAreNamed`, `TestPlacersAreComparedByTheirOwnNamesAndNotByAddressOrNumber`.
- **Second fix:** Jobs still stalled, since each ledger had as many placers as the others and kept its leads. Now all ledgers pick the same one as reached best, and any that lacks half of that one's placers gives way.
  A placer that reaches no leader calls itself unfit, so machines that have left it do not go back. `TestMachinesGatherAtOnePlacerWhenNoneReachesEveryLedger` and `TestLedgersAgreeOnWhichOfThemPlacersReachBest` test that.
- **Third fix:** A ledger that lacks fewer than half keeps its leads, so machines at such a placer missed its shards, as they did those of another zone. The rule that failed is that every placer reaches every leader.
  A placer that has lacked a link for 4 s now asks another ledger to pass its bytes on, with TLS from end to end. That ledger dials only a member that has just answered it, and that lacks this placer.
  The detour carries machines' requests alone, so the status still names the broken link, and it ends when that is mended. `TestEveryShardsJobsFinishThoughMachinesReachOnlyOneZone` tests that.
- **Cost:** While a ledger is down, each placer makes a handshake with another every 2 s, and is refused.
- **Not taken:** Sending machines away from such a placer. It looks to that placer like a shard with no quorum, and where placers are split by zone none is better.
