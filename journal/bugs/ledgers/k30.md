# K30: a stall, a held drill and a hang (one explained, two not reproduced)

**Found** in the project's own records. A model that tested the core went back to them on `7781b03`. Nothing was changed.

| case | what it found |
|---|---|
| a stall of 163 s in `rare-long-tasks` | It repeats, and is no hang. The last copies went out at 138 s, and the five-minute tasks ended at about 301 s |
| `four-owners` held for good, in 2 of 560 runs of an earlier policy | It passed 25 seeds and a run with faults, which is too few to rule out that rate |
| one hang of a restart on `84cb0bb`'s data | Restarts on that data passed 30 of 30 times at `e575fc9`, on a busy machine |
