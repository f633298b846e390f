# The status said "whole" though no placer had started

- **Found by:** the project's own records, and a model that showed it.
- **Showed:** `cluster status` exited with 0 on a cluster that nobody could log in to.
- **Cause:** It knew only of placers that had once linked.
- **Fix:** Having none is a problem of its own.
- **Test:** `TestAClusterWithNoPlacerIsNotWhole`.
