# K25: the status says "whole" on a store that throttles after a burst

- **Found by:** the project's own records. A model then wrote a trigger.
- **Showed:** a store that takes 60 writes to a key, and then one a second, passes the ledgers' trial. The status names the throttling, and says "whole" again within a minute of idling, though the next calls are throttled too.
  In a run of over a hundred invitations in a row, one exited with 5, for want of a directory's leader that answered.
- **Cause:** the trial makes a few writes to a key, and the status reports only the last 15 s.
- **Fix:** a throttled write stands in the status until there is evidence against it. The ledger makes 200 quick writes to a key of its own, by the trial's rule, and repeats that at gaps of up to a minute until they pass.
- **Test:** `TestThrottlingIsNamedUntilTheStoreTakesABurstAndNoLonger`.
- **Cost:** 200 writes after a passing `SlowDown`. The store is named and not refused, since refusing would stop a cluster that works slowly. One that allows a burst of over 200 is named only while it throttles.
- **Tried, and undone:** naming the store for 15 minutes once three writes to a key were throttled with no two quick ones between. The script still failed, since its cluster is idle after one throttled write, which a passing `SlowDown` also gives.
  Counting that one would call a sound store faulty until the next call.
