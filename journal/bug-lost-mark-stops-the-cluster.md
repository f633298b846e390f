# A lost mark stops the cluster (open)

**Found by** the project's own records. `TestAGroupWhoseLogsAreAllSoundOutlastsTheLossOfItsMark` shows it. These ways were weighed by the code, and none was built.

| way | why not |
|---|---|
| make the mark again once every voter has answered | Disks that all went back, beside a store that lost its marks, look just the same. Today that stops, and it would then deal again |
| let only a running replica put back the mark that it last read | A resumed snapshot of a host has such a memory too. So has a frozen ledger whose mark had since become a restore's tombstone, and it would serve beside the restored cluster |

Each trades a stop, which a salvage ends with all results kept, for a way past the cap.
