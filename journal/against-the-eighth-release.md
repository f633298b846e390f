# Beside `525c1981`

*A record of what was found at the commits that it names.*

## The problem
The main drills had to be timed beside the release again, the ledgers cost a third more for no known cause, and few of the drills had run since the scheduler changed.

## The runs, and what went wrong with them
`7b6c3263` and the release took turns, three times each, on a host of 32 cores. To fit an hour, six drills shared 26 cores, and others ran on two sets of three.
**That was too much.** In the first two pairs `shared-model` and `real-work` were cut off, as were two runs of `real-fleet`, and a third during its checks. The last pair went without `shared-model` and `brackwater-one`.
Of those two, `real-work` took 384 s against 389, at 4.31 reads a group at most against 4.83. `real-fleet` took 225 and 225 s against 252 and 226, at 4.010 and 4.011 against 4.015 and 4.012.

So both ran three times more at `d2619d0f`, with nothing else on the host. The two commits ran at once, on 16 cores each, and changed halves each time. All twelve runs passed.
[Performance](../docs/performance.md#fleets) has those times and reads, and the other two drills'.

| the ledgers' CPU a grant, µs | `7b6c3263` | `525c1981` |
|---|---|---|
| `real-work` | 135; at `d2619d0f` 141, 135, 138 | 120; then 128, 119, 123 |
| `real-fleet` | 59, 57; at `d2619d0f` 54, 55, 55 | 44, 43; then 42, 42, 44 |
| `short-sessions` | 1,345, 1,175, 1,148 | 919, 856, 890 |
| `fast-and-slow` | 580, 591, 558 | 438, 439, 446 |

`shared-model` then ran once at `7d3c5e1f`, at the same time as the release's, and beside other drills from 240 s. **Both missed the deadline,** with 23,381 and 22,770 of the large job's 30,000 groups.
The trial took 16 s in both. The other three jobs took 270 to 274 s against 286 to 293, at 4.00 reads against up to 4.04. The drill [has passed](shared-data.md) by itself, so the shared host may be the cause.

## The main job beside the baseline
`brackwater-one`, in turn with [the baseline](baseline.md), `feb1f769`, in the two overloaded pairs. All four passed, at 4.00 reads.

| | `7b6c3263` | baseline |
|---|---|---|
| seconds, where the ideal is 146 | **188, 182** | 172, 175 |
| CPU a grant at ledgers, µs | 67, 71 | 230, 198 |
| at placers | 45, 48 | 366, 335 |
| a ledger's peak memory, MiB | 547, 653 | 464, 441 |

So the servers cost a fifth as much, and the job took 7% longer. It now also uploads a list of its documents on the clock, but the delay was not traced.

## Why the ledgers cost more
The stored log was suspected, and is the lesser cause. These are µs a grant in `capacity`, from one whole run's profile each, at `7d3c5e1f`. A sample counts for the first line that its stack names.
The release's run met `shared-model`'s downloads, and took 59 s against 15, so its figures are probably high.

| | `7d3c5e1f` | `525c1981` |
|---|---|---|
| the policy | 3.1 | 3.4 |
| the kernel | 5.5 | 5.3 |
| the gate | 4.7 | 5.2 |
| the stored log and marks | 1.0 | 0.3 |
| **copies of lists and archives** | **5.4** | **2.3** |
| counting usage from transcripts | 0.7 | 0 |
| calls and replication | 2.7 | 3.0 |
| collecting garbage | 2.1 | 1.7 |
| other HTTP, which carries those copies | 2.8 | 1.5 |
| the rest | 2.0 | 1.9 |
| all | 30.0 | 24.7 |

Since `e2cc5d61` a list's part is first kept as an intent, so that a write that is cut off gets finished. Each holder then reads it back, hashes it twice more, and writes and syncs a second file.
Renaming the intent would spare that, but a copy's first line names its key. It needs a new format of copies or an argument about crashes, and **was not tried.**

Smaller drills on three busy cores show other causes, but their runs were starved, so trust them less:
- A `real-fleet` with a fifth of the fleet and a tenth of the groups took 120 s of the ledgers against 85. Writing the stored log to a folder took 6.7 s, the scrubber 4.3, mostly in listing, and weighing budgets 8 more than before.
- A quarter of `two-thousand-jobs` took 143 s against 97. The policy had 27 of the difference, and the stored log 1.5. The run was also a third longer, and the policy's passes go by time.

**One change was made.** Listing a folder checked each key twice against a regular expression, which was 2.5 of those 120 s. A loop takes 0.17 µs a key where that took 1.9, by `BenchmarkCheckKey`. No whole drill could show 2%.

## The drills
One run each at `7b6c3263`, on three cores, unless it is named above.

**Failed:**
- **`everyone-slips`** missed its 200 s, and three times more at `7d3c5e1f`, in turn with the release, which took 36 to 38 s. All groups were accepted, but only about 5,500 of 8,000 combines.
  At about 50 s `status --why` showed 90 attempts out, all late, and 4,932 spare reads. It also crawls before `9d256c25`, which dropped five rules. [The cause has since been mended](spare-reads.md#reads-kept-for-losses-that-could-not-come).
- `beside-held-jobs` took 32 s, where its limit is 25. It may need more cores.
- `shared-model`, as above.
- `shared-model-tenth` was stopped at 9% after 350 s, on three busy cores. From when it had four jobs, 1,300 pieces waited for the simulated fleet's three places in sandboxes. Why those were so slow was not found.

**Cut off, with no verdict:** `large-results`.

**Passed:** `real-work`, `real-fleet`, `short-sessions`, `fast-and-slow`, `brackwater-one`, `capacity`, and
`after-most-leave`, `all-ledgers-rolled-back`, `both-copies-rolled-back`, `churn`, `either-copy-lost`, `every-event`, `everything-rolled-back`, `far-fleet`, `five-hundred-jobs`, `flaky-giant`, `fleet-away`, `four-owners`, `heavy-churn`, `heavy-tail`, `idle-failers`, `idle-liars`, `laptops`, `leader-dies`, `leader-freezes`, `megabyte-groups`, `merge`, `owners-arrive`, `pause-storm`, `placer-race`, `quick-liars`, `rare-long-tasks`, `real-sizes`, `satellite-links`, `server-faults`, `slow-ledger`, `slow-tasks-fast-few`, `small-beside-large`, `smoke`, `store-throttled`, `uneven-speeds`, `upload-faults`, `zone-and-brownout`.

**Not run:** `among-many-owners`, `brackwater-fifty`, `brackwater-pause`, `brackwater-tenth`, `capacity-mix`, `cold-start`, `fetching-data`, `frozen-while-quiet`, `giant-beside-small`, `giant-in-slices`, `many-lenders`, `mixed-bytes`, `mixed-bytes-tight`, `one-task-a-request`, `only-large`, `overload-enrolling`, `overload-recovery`, `overload-steady`, `real-bytes`, `real-fleet-faults`, `real-fleet-storm`, `real-fleet-tenfold`, `reference-with-faults`, `shards-12`, `shards-24`, `shards-6`, `starved-placers`, `ten-million`, `two-thousand-jobs`.
Nor were the `many-hosts` drills and `outside-faults`, which attach to a cluster. `real-time` ran for its counters alone.
