# One writer for each job, not budget escrowed at placers

*Partly replaced by [slices.md](slices.md): a large job has one writer for each slice.*

## The problem
An owner's 600 machines ask through dozens of placers at once, and together must not pass the cap. Either every grant goes through
one log, or placers lease slices of each owner's budget and grant on their own. The first puts a commit in front of every key.
The case against the second had only been argued: crashes strand budget, and merges must recall it. So it was built.

## The escrow that was built
`experiments/escrow` gives it every advantage that we could think of.

- Placers lease budget and tasks before they need them. A task comes with both its cards, so its placer alone keeps the two readers apart.
- A *lean* lease is one task for each of the owner's machines at that placer. A *30 s* lease doubles or halves until it lasts about
  that long. Both shrink as the owner's budget runs out, and are recalled when a machine waits elsewhere. Tasks are recalled when the deck is empty.
- Grants and results are logged afterwards, every 100 ms, by all placers in one entry. Only a waiting machine or a recall makes an entry sooner.
- A dead placer's leases expire after 3.5 s. Its tasks are dealt again, and its machines repeat their reports. Its budget stays charged,
  because the ledger cannot know that it gave out no keys.

The other side is the real `internal/migrate/shard`. Both run in simulated time, with the same machines, entries at least 2 ms apart and a
commit of 1 ms. A run fails if the keys that machines received break the cap or independence.

The job has 600,000 groups, a cap of 3,000, tasks of 2 to 10 s and results of about 9 bytes. It has no combines, and no machine fails or lies, since the
escrow handles none of those. Each machine has a placer drawn at random. Figures are medians of seeds 1 to 3, and do not depend on the host.
CPU was not measured. A pair such as 2.3 / 6.0 is for 4 / 40 placers, and 0.5 ms and 80 ms are round trips from a placer to the ledger.

## Where escrow wins
The reference fleet of 22,000 owners, without faults (`go run .`):

| | one writer | escrow, lean | escrow, 30 s |
|---|---|---|---|
| entries for 1,000 grants, at 0.5 ms | 68.5 | **2.3 / 6.0** | 3.0 / 10.7 |
| log bytes a grant | 44.8 | 25.6 / 26.3 | **22.9 / 23.4** |
| request to key at 0.5 ms: p50, p99 | 2.5, 3.5 ms | **0**, 3.2 ms | **0**, 3.2 ms |
| the same at 80 ms | 82, 83 ms | **0**, 81 ms | **0**, 81 ms |
| time to deal 90% of the job, at 0.5 ms | 137.8 s | 137.7 s | 137.8 s |
| the same at 80 ms | 140.7 s | **137.8 s** | **137.8 s** |

Escrow's p99 is the job's first wave, which waits for the first leases. Whole finish times are left out, since the product's lead there
(167 s against 175) comes late in the job, where it keeps the last cards from slow machines. An escrow could do that too.

Entries follow time and not grants, and hands grow as tasks shorten. So most of the gap in the log closes under load, which is when it would matter.
With tasks a twentieth as long, about 140,000 grants a second (`go run . -short`):

| | one writer | escrow, lean | escrow, 30 s |
|---|---|---|---|
| entries for 1,000 grants, at 0.5 ms | 3.6 | 1.3 / 2.8 | **1.2 / 2.4** |
| log bytes a grant | 23.4 | 25.8 / 26.4 | 23.2 / 23.6 |
| finish time at 0.5 ms | 8.9 s | 8.8 s | 8.8 s |
| the same at 80 ms | 9.8 s | **8.9 s** | 9.0 / 8.9 s |

## Where it loses
Ten placers die silently, one every 10 s. Two giants are merged while all is well, and two more 0.1 s after a death. Merges are timed at the shard.
The tight fleet has 4 giants, 16 labs, 80 offices and as few single machines as will finish (`go run . -tight`).

| | one writer | escrow, lean | escrow, 30 s |
|---|---|---|---|
| budget stranded for good, in reads | **0** | 80,934 / 8,496 | 757,161 / 99,948 |
| reads beyond the 1.2 million needed | **0** | 1,019 / 83 | 641 / 67 |
| time to deal 90% of the job, at 0.5 ms | 141.8 / 138.6 s | 142.9 / 138.6 s | 152.5 / 139.7 s |
| a merge, at 0.5 ms and at 80 ms | **1.7, 1.3 ms** | 3, 82 ms | 3, 82 ms |
| a merge while a placer is dead | **1.7, 1.3 ms** | 3.4 s | 3.4 s |
| tight fleet: budget stranded | **0** | 3,180 / 324 | 32,831 / 4,322 |
| tight fleet: owners needed | **401** | 402 / 401 | 411 / 402 |

With 4 placers, every escrow run on 401 owners stuck, the lean ones after nearly all of the job had been read. The shortfall grows with
each crash, so no number of owners can be promised beforehand as enough.

**Two wrong guesses.** Stranding was meant to be the argument against escrow, and with lean leases it is small: one more owner in 400.
And longer leases were meant to save entries. They made more, and stranded about ten times as much.

**What failed first.** A new placer at first leased for each owner only when it asked. That made 16 entries for 1,000 grants through the
crashes, and a p99 of 162 ms at 80 ms. Leasing for all its machines at once gave 2.4 and 81.

## The choice
One writer, for a reason that is in neither table. **A placer that grants on its own must hold the keys.** One of 40 placers handles the keys
of 15,000 groups, five times the cap, and it is the part that faces the internet.

| promise | under escrow |
|---|---|
| cap | holds only while every placer is honest, and stops dealing when its lease ends by its own clock |
| a key leaves only after its charge is durable | a count is durable. Which groups a dead placer gave out last is known only if their machines report, so an overrun's exact groups are not |
| independence | the placer picks both readers of a task, so it can give them to two owners in league |
| verifiable placement | draws are from a placer's few tasks, and are logged on its word |
| progress | no fixed number of owners is enough |

If placers get no keys, the ledger must release each one after a commit. It is then back on the path, and the leases save nothing.

Escrow would suit trusted placers that are far from the ledger: at 80 ms it deals the reference job 2% sooner, and finishes one of short
tasks 9% sooner. Beside the ledger it gains no time. Nor does it lift the limit of one log for a job, since every result must still be committed there.
