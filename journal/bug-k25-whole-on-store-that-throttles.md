# K25: the status says "whole" on a store that throttles after a burst (open)

- **Found by:** the project's own records. A model then wrote a trigger.
- **Showed:** a store that takes 60 writes to a key, and then one a second, passes the ledgers' trial. The status names the throttling, and says "whole" again within a minute of idling, though the next calls are throttled too.
  In a run of over a hundred invitations in a row, one exited with 5, for want of a directory's leader that answered.
- **Cause:** the trial makes a few writes to a key, and the status reports only the last 15 s.
- **Test:** the script `k25-whole-on-store-that-throttles`, which is expected to fail.
- **Why it is open:** any trial is shorter than some burst, so no such store can be refused for sure. And an idle cluster writes nothing that would show whether throttling has ended.
- **Tried, and undone:** naming the store for 15 minutes once three writes to a key were throttled with no two quick ones between. The script still failed, since its cluster is idle after one throttled write, which a passing `SlowDown` also gives.
  Counting that one would call a sound store faulty until the next call.
