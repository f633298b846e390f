# A lost mark stops the cluster (open)

**Found by** the project's own records. `TestAGroupWhoseLogsAreAllSoundOutlastsTheLossOfItsMark` shows it. These ways were weighed, and the second was built and dropped.

| way | why not |
|---|---|
| make the mark again once every voter has answered | Disks that all went back, beside a store that lost its marks, look just the same. Today that stops, and it would then deal again |
| let only a running replica put back the mark that it last read | A resumed snapshot of a host has such a memory too. So has a frozen ledger whose mark had since become a restore's tombstone, and it would serve beside the restored cluster |

With the second, the expected failure passed. But replicas that had been resumed from images then applied another command in place of a committed one: `TestAGroupThatHasGoneBackStaysStoppedIfItsMarkIsLost`, which stays.
Those replicas and their store are in the very state of the sound ones, so no rule of theirs can let only one of the two go on. A muster could, but only where a witness of the lost time answers, and calls would meanwhile be answered from the earlier state.

Each trades a stop, which a salvage ends with all results kept, for a way past the cap.
