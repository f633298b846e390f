# What a small job costs the ledgers

*This still holds.*

## The problem
At `1ee4476b` a job of `two-thousand-jobs` cost the ledgers 242 ms on a quiet host, where the aim is 60. Several rules also passed over all owners for each job.

Unless a figure says otherwise it is one run on a 32-core host with a load of 400 to 1,100. There, nearly every read of a table misses the cache, so shares of one profile say more than seconds do.

## The bound
Such a job has 655 groups and a cap of 2 to 5, so its limit is 1 or 2. A combine then has one group, and the job takes 2,620 grants, 655 lots and 1,500 to 2,000 turns.
No machine can take more than two of its cards, so none of the savings of a large job apply, where a request carries eight cards of one job.

| part of a job | ms |
|---|---|
| 60 ms over 2,620 grants leaves each, on three replicas together | 0.023 |
| the kernel, in a drill of 200 jobs | 28 |
| opening requests and sealing replies | 21 |
| its calls, copies and archive, without the HTTP and the log beneath them | about 22 |
| the policy, before | 68 |

So 60 ms is out of reach on that host even with a policy that cost nothing. It would take fewer grants, and those are fixed by the cap and the merge margin.

## The policy's lots
The drill's model runs the real policy and kernel on one core. For the whole drill it spent 140 s in the policy and 27 in the kernel, and about 100 of the 140 on lots.
These are for 700 jobs. The kernel's time is the yardstick for the host's load.

| change, each on top of the last | policy, s | over the kernel's |
|---|---|---|
| none | 33.9 | 4.8 |
| a count of entrants stands while it is ample; a list of all owners stands until the census or the limit changes; a task is reviewed once an entry | 27.9 | 4.1 |
| a lot's calls are left alone while enough of them stand | 28.0 | 3.6 |
| named owners are weighed only until enough have no drawback; a call that ends has its lot reviewed, so no survey reads every call. Other rules changed meanwhile too | 22.6 | 3.5 |

**No bound was traded.** A grant takes at most one owner out of a count, so the count less the grants since is a lower bound. It is made again as soon as that is below what the lot needs, or after 3 s.
To count only every so many grants was not built, since a list of the quickest has only a sixteenth to spare.
That argument overlooked the directory: after a change of tags, lots went on among 34 owners where the bound needs 250. So its news ends a count too, within 0.1 s as before. The table was timed without that.

**Locality was a wrong guess.** Two thousand jobs take turns card by card, so serving them in batches seemed sure to spare misses.
Sorting the jobs once an entry, then also forming combines 64 at a time, and then serving jobs in order of age, gave 3.5, 3.8 and 3.6 times the kernel's time, against 3.6. Each was two lines, and none was kept.

## Passes over all owners
`go test ./internal/policy -bench SmallJobsThatWait` has ten jobs wait among half a million owners.

| a job's cost to its shard, ms in each of its first ten seconds | before | after | the pass |
|---|---|---|---|
| 2,000 groups | 43 | 0.1 to 0.2 | whether the window is exhausted, which now stops once the answer is sure; and whether the fleet is busy, which takes a sample of 4,000 |
| a cap of one | 18 | 0.1 | the bound that spares the pass went by half the cap, which is zero |
| much memory, which no owner has shown | 51 | 26 | it stays, twice as the job opens |

So 25 jobs that waited their turn took a shard's whole core. A job that needs memory or data now looks at owners by chance until 64 have shown those, and takes three quarters of the share that follows.
That is used only where half of it would be twice enough. If an eighth of the fleet has fewer than 64, or the budget is tight, the job is weighed exactly. A tight job has about as many reads as the fleet has owners.
The first sample asked only for memory. A job whose data few had then formed combines that nobody could afford: 73 of 171 were cut up.

Three more were found by reading, since no drill of 20,000 owners shows them:

| among half a million owners | was | is |
|---|---|---|
| a job's accounts, in its archive and in each snapshot | 500 KB, at a byte for each owner | about 4 bytes a reader. The form follows from the counts alone, since the replay of old logs compares snapshots |
| the tally of its results | 4 MB | a sparse table |
| the plan of a module | two passes over the machines, under the directory's lock | shared by like plans, for 5 µs a machine |

## Combines and entries in a large fleet
- **Combines as large as the limit were built, and taken back.** They were for jobs that three owners in four will never read, in place of half of the usual room. A job of `among-many-owners` had 100 combines in place of 250, and 1,200 grants in place of 1,500.
  No written promise changed. But more of the readers ended at the limit, so a merge of three passed the cap up to 125 times as often, as the table below shows. That is not for sale for speed.
- **A job with fewer cards than owners has rounds of 42 ms, not 5.** No machine need come back for more, so it waits for about a dozen rounds in all. A job that cannot start no longer shortens them either.

With 200 jobs among 20,000 owners, the first with rounds of 21 ms and the changes to lots took a job from 177 ms to 142, and a ledger's entries from 2,179 to 1,461. The figures for `among-many-owners` below also had the large combines.

These go from today's combines to the large ones, on one seed of the policy's test fleet, with 20,000 owners. The chance is that owners who are drawn at random and merged pass one job's cap. For two it is zero either way.

| groups, cap, cores | grants | three owners, in a million | ten owners, in a million |
|---|---|---|---|
| 500, 10, one | 1,500 → 1,200 | 0.35 → 16 | 97 → 1,500 |
| 500, 10, up to eight | 1,500 → 1,200 | 8.3 → 12 | 950 → 1,300 |
| 1,000, 40, one | 2,224 → 2,100 | 0.06 → 7.6 | 7.9 → 630 |
| 1,000, 40, up to eight | 2,224 → 2,100 | 0.12 → 2.4 | 18 → 260 |

## Syncs of copies
In the whole of `two-thousand-jobs`, syncing copies took 24 s of the ledgers' 458, a quarter of it for their folder. Each sync holds a thread, which the process keeps, and reading the processor time of so many took another 19 s.
Copies now share a sync of the folder that began after their rename.

**A limit on syncs of files was tried, and taken back.** At 32, a burst of 4,000 copies had 51 to 68 threads, against 128 to 4,011 (`BenchmarkABurstOfSmallCopies`).
But on a disk that others saturated, 5,400 waited in line, their calls timed out and were repeated, and one job opened in 100 s.

## The whole drills
| drill, on the busy host | before | after |
|---|---|---|
| `two-thousand-jobs` | a third done after 240 s, and stopped | ready after 98 s, for 260 ms a job |
| the same with 200 jobs, before the last row on lots | 284 ms a job | 245 |
| `among-many-owners`, under the profiler | 371 ms a job at `73d01d6` | 142, with each job ready within 4.1 s. Of that, the policy has 8, agreeing on keys 14, the collector 12, and creating and syncing files 11 |
| `beside-held-jobs`, which had about three cores | 69 s | 39 s |
| `after-most-leave`, its slowest job | not run | 2.4 s |

The load differed between runs, so only the second row compares. The drill also counts processor time until its customers have seen the last end, which is up to 50 s later.

## What is left
The profile is flat. Beside the parts in the first table, these are the largest:

| cost | ms a job | why it stays |
|---|---|---|
| creating and syncing eight files of copies | 7 to 10 | one file for many small copies would be a new format, from which `delete` must erase single ones |
| a machine's first reply from each ledger, which agrees on a key | 4 to 11 | it is once in some minutes for each pair, and so is a cost of the fleet |
| buffers: 25 MB are allocated for a job, a tenth of it by the archive's cipher | about 5, to collect | its segments of 1 MiB are part of the format |

## On a quiet host

One run each of `ba54aaac`. The last results of `two-thousand-jobs` were ready after 43.9 s, and a job cost the ledgers 205 ms, where `1ee4476b` took 48.9 s and 242 ms. Both still miss their aims.
`beside-held-jobs` passed, with its last job ready after 12.8 s, so its failures above were the busy host's.

## One key schedule stays with its job
A job's schedules were in a `sync.Pool`, which made one for each processor that met the job, and again after collections. Each is made on a stack of 256 KiB that is zeroed twice.
One now stays with the job, and the pool serves only those who come meanwhile. `Forget` drops both, as it did the pool.

| seconds in the first 55 of `two-thousand-jobs`, one run each | before, at a load of 20 to 50 | after, at about 220 |
|---|---|---|
| making schedules | 3.5 | 0.1 |
| checking stamps and adding keys, with that | 17.5 | 15.4 |
| the kernel, as a measure of the host | 86 | 118 |

So it saves about 2 ms a job. It costs two atomic operations a use, on a word that a large job's goroutines share. That was not timed.

## What bounds the rest
These are from profiles of the whole drills at `bdb23ea9`, beside other work. A job cost 184 ms in `two-thousand-jobs`, of which the profile covers 173, and 162 in `among-many-owners`, of which it covers 148.

| ms a job | `two-thousand-jobs` | `among-many-owners` |
|---|---|---|
| the policy | 47 | 12 |
| the kernel, on three replicas | 43 | 11 |
| marking and sweeping | 17 | 19 |
| opening requests and sealing replies | 15 | 33, of which X25519 has 13 |
| serving calls | 10 | 20 |
| the rest: the store's client, files, Raft and Go's scheduler | 41 | 53 |

**In the first, the kernel and the seals alone take 58 of the 60 ms.** No function has over 6%, and the largest in the kernel and the policy are single reads of a table, so most likely misses of the cache.
In the second, system calls take 32 ms, of which creating temporary files has 11.

**The time is nearer its bound than the floor of 12 s says.** That counts combines as free, and here they double the work. In a run that was ready after 45.4 s:

| seconds | what set the pace |
|---|---|
| 0 to 12 | opening. One job was open at 3 s, and all by 12 s, when the fleet had had under 5 s of work. In another run, submits queued in turn for room for replies, for other ledgers' answers about copies, and for the slots for manifests, where 807 waited at 7 s |
| 12 to 27 | the fleet, at 160,000 to 200,000 grants a second, of the 214,000 that it can do |
| 27 to 43 | the jobs' ends, at 150,000 and falling |
| 43 to 45 | archives. Jobs share the fleet, so nine in ten end in the last 7 s, and at most 263 a second were archived, 16 at a time for each of six shards |

## The kernel's misses, the buffers and the slots
These are one run each of `two-thousand-jobs`, profiled from the clock's start to its stop, at a load of 70 to 160. The policy's lots and market were left alone, so its row is the yardstick.
The drill itself counted 233 and 189 ms. Its times, 118 and 109 s, are the host's.

| ms a job | `76e3bc56` | `66fa2692` | the least, by a rough count with every table in the cache |
|---|---|---|---|
| the policy | 59 | 59 | 5, at 2 µs a grant |
| the kernel, on three replicas | 53 | 34 | 6, at 0.8 µs a grant and replica |
| marking, sweeping and giving back memory | 22 | 17 | 2, if only the job's own tables were allocated |
| opening requests and sealing replies | 14 | 12 | 5 |
| serving calls and copies | 14 | 12 | 6, in agreements and synced files |
| archives | 10 | 8 | 3 |
| the rest: HTTP, Raft, syncs and Go's scheduler | 45 | 34 | 15 |
| allocated, MB | 20 | 14 | |

So the aim of 60 is above the bound of about 42, but only if next to nothing misses the cache, where a ledger's 2,000 jobs take hundreds of MB. **It is still missed threefold.**

On a quiet host, three runs of `efd5b7d8` were ready after **38.0, 39.0 and 39.0 s, which meets the aim of 40,** for 174, 183 and 177 ms a job.
`among-many-owners` cost 178, 164 and 182 ms at `154c8ec2`, with some waits for a processor, so **its 90 is missed, and no gain is shown** over the 162 above. One run before and one after, at a load of about 120, gave 187 and 162.
X25519 has 20 of those, for about two agreements a machine. Both commits lack the last row under Buffers.

### The kernel
[One ledger's entries](../experiments/kernel-replay/replay.patch) from the whole drill were applied again by each build, side by side. All gave the same snapshots. Like runs differ by up to 13%.
The second log is from an overloaded run, with more lists.

| change, each on top of the last | s for 5.2 million grants | the second log |
|---|---|---|
| none | 25.4 | 26.5, 25.6 |
| digests, named owners and sparse accounts are in one array each (`sparse.Map`). That lets a read be started and not waited for | 25.0 | 26.0 |
| a job is found by its number in such a map, and not by a search through the jobs themselves | 23.8 | 25.6 |
| a won card's task, lot and first group are read ahead | 22.1 | 21.7 |
| a lot takes each step for all the tickets that it lacks | 19.7 | 21.4, 20.6 |
| lists are allocated at their size, which spares 6% and 21% of the bytes | 20.0 | 20.0 |
| up to 16 lots in a row are read ahead together | 16.7 | 18.0, 16.8, 19.0 |
| **not kept:** a small deck's next card is read ahead | 19.7 | 18.9, 17.7, 18.3 |

Large jobs did not lose: `BenchmarkAttempts` took 2,181, 2,976 and 2,781 ns before, and 1,820, 2,210 and 2,774 beside those.
Huge pages for the replay's heap gained nothing, at 20.9 s against 20.6.

### Buffers
| change | MB a job before | after |
|---|---|---|
| A stream that fits one segment has the same bytes whatever the segment's size, so a short one gets a cipher of its own size. The guess above, that the format forbade this, was wrong | 3.9 | 0.5 |
| An archive is loaded through 32 KiB, and not 256 | 0.45 | 0.06, by the sizes |
| Uploads of up to 64 KiB are signed whole, as marks are. It matters only without TLS | about 0.7 | not measured |
| Replies are cut from arrays that outlast their entry; copies share buffers; a headroom has no sum for owners who have read nothing | about 1 | not measured |

### Slots
A light manifest takes a sixteenth of a slot, and a small job's archive a quarter. In dumps of the goroutines, up to 1,067 submits had waited for a manifest's slot, and that queue is now not among the six longest.
**Neither was timed by itself.** At a load of 48 every job was submitted by 8.8 s, and ready by 49.3.
The longest queue is now for `capacity.Room`, which passes over the live jobs for each submit. That is 1 s in all, under the directory's lock.

### What did not pay
The policy's rows are from the drill's model with 1,000 jobs, side by side, one run each. It ends after 16.1 to 16.6 s when no rule is changed.

| idea | what came of it |
|---|---|
| `isReady` and `isStuck` stop before they look at the held tasks' jobs | 37.0 s of the policy, and then 35.9 |
| the policy reads tasks ahead for reviews and calls, and then named owners' machines too | 35.6 and 35.4 |
| a job keeps its place in the market for 500 s of core time | 35.1 and then 34.2, with the kernel's 7.8 and 7.1, but the jobs end after 17.3 s. With 2,000 jobs it saved a tenth of both, and cost no time. So the earlier test of locality had the wrong yardstick, since the kernel gains too |
| a lot waits 3 s to call the next owner, while half of all owners have calls | 33.2, and 17.2 s. With the row above 30.5, and 17.7 s |
| the same while those whom it has called are answering | 36.2, and 17.2 s |
| [32 new jobs get their tickets at a time](../experiments/paced-starts/paced-starts.patch), so that a burst's first open early | With 2,000 tiny jobs at a load of 140 to 190, the hundredth was submitted after 4.6 and 4.4 s, against 5.8 and 6.9. But the last came after 15.3 and 13.8 s, against 14.0 and 9.9. It needs a quiet host to judge |

For each lot of two cards, the policy goes through its names 6.5 times, tests 11 owners and places 3.6 calls. The spare calls are what the two slower variants took away.
A large gain there needs one lot for many combines, which changes the bound on placement and the audit.
