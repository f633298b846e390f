# A ledger that no placer reached kept its leads

- **Found by:** two models that put a firewall before a ledger, each by itself.
- **Showed:** Its jobs never moved, and the status said "whole".
- **Cause:** Having no placer was no handicap, and the status looked only for placers with no ledger.
- **Fix:** Ledgers compare their counts of placers every 2 s. One that has at most half of another's, twice in a row, gives way to those that are reached. The status names any ledger that has fewer than another.
- **Test:** `TestALedgerThatPlacersDoNotReachGivesWayAndIsNamed`.
- **Cost:** The replication protocol is version 4, for one more handicap.
- **What did not work:** A handicap for having no placer, without the comparison, would bind all ledgers while the placers are down, and then none could take over from a slow one.
