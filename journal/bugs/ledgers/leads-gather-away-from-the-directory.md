# Leads gathered on the side that lacked the directory

- **Found by:** a model that tried to break [an earlier fix](../reports/split-placers-stall-jobs-and-status-says-whole.md), which had brought it in.
- **Showed:** With six ledgers and placers split by zone, 9 or 10 of 12 jobs stalled, where 3 had before.
- **Cause:** Any ledger could be the one that is reached best, but machines stay only at a placer that reaches the directory's leader.
- **Fix:** It is chosen among the directory's members. A shard that is wholly in the other zone still waits.
- **Test:** `TestLedgersAgreeOnWhichOfThemPlacersReachBest`.
