# Why a large job paused

*This still holds.*

## The problem
A run of [`AroundAJob`](other-operations.md) had the slowest merge at 29 and 838 ms. So a copy of the tree logged every slow step of the ledgers, on one clock with
the gaps between keys. All runs here had 20 cores of the shared host, and old (`d4a6eb7`) and new took turns.

| what dealing waited for, at 6 million groups | ms | cure |
|---|---|---|
| a snapshot's copy of the tasks, cards and pool, 185 MB | 90 to 815 | no copy |
| the pool of accepted groups moving as it doubled | up to 100 | its room is reserved when the job opens or loads |
| the deck moving as it halved | up to 84 | it frees a page at a time |
| a merge's pass over the groups | 64 to 77 | a loop without hard branches |

The guess of a snapshot was half right. The pauses that had been seen with no event were the pool and the deck. The snapshot was far worse, and
the benchmark missed it, since it came before the calm stretch. That stretch is now 1% to 49% of the job. The sweep of deadlines never showed.
Copies cost up to 4 ms a megabyte here, and vary tenfold, most likely because they are the first touch of that memory in a virtual machine.

**The slow merge was waiting behind a snapshot.** With 80 merges a tenth of a second apart, the slowest fell on the copy in both runs.
It took 165 and 627 ms, when the medians were 53 and 57. Now it takes 26 and 31 ms. Saving the register took 2 to 5 ms.

**`--checks 2` was worse still.** Every task then has more attempts than fit inline, and those were in a map, which a snapshot sorted and
encoded while dealing waited.

## The design
`internal/base/paged` holds tasks, cards and spilled attempts in pages. A snapshot shares the pages, and until it has read one, the list sets
aside each element that it is about to change. The bytes written are the same as before. These were weighed and not built:

- **Copying a page at its first change.** Draws are uniform, so every page would be copied within a few thousand grants, which is the same pause.
- **Copying into memory that was touched beforehand.** The pause would still follow the job, and so would the memory.
- **Spreading a merge over several entries.** It must be complete before the next grant, or the transcript changes.

| `AroundAJob`, 6 million groups | before | after |
|---|---|---|
| the longest pause with no event, ms | 575, 509, 758 | 32, 13, 16 |
| the slowest of five merges, ms | 87, 83, 85 | 33, 44, 29 |
| the longest pause during them, ms | 74, 75, 78 | 25, 30, 22 |
| peak memory of a ledger, MiB | 1,467, 1,465, 1,456 | 1,241, 1,244, 1,239 |

The first run after had only the first of the two commits, less its smaller buffers for sessions. At 600,000 groups the pauses were 4 to 11 ms either way.
The peak there was 527 to 588 MiB before and 587 to 638 after, where the live heap is 150 MiB in both and the rest is uncollected garbage.

| `go test ./internal/migrate/shard -run '^$' -bench Pause -benchtime 5x`, ms | 600,000 before | after | 6 million before | after |
|---|---|---|---|---|
| a merge | 8.4 | 0.9 | 78 | 18 |
| capturing a snapshot | 15 | 9 | 197 | 14 |
| a merge, with two checks | 105 | 9 | 1,023 | 52 |
| capturing, with two checks | 261 | 8 | 3,302 | 13 |

**The price is about 50 ns a grant on each replica,** a tenth of `BenchmarkApply`, mostly in fetching tasks. Pages of 65,536 elements did no better than
16,384, and nor did finding all the addresses before touching any. It is lost in `brackwater-fifty`: 43.2 and 43.5 s before, 43.8 and 41.3 s after,
at 4.0 and 4.2 µs of the ledgers' CPU a grant against 4.4 and 4.1. A ledger's peak there fell from 3,417 and 3,439 MiB to 3,318 and 3,301.

A first loop for merges clamped each enrollment with `min`, and took 45 ms. A table indexed by the low 16 bits needs no bound, and took 16.

To show that nothing else changed, both versions ran 306 storms, under all three editions, six of them with 150,000 groups.
Some 5,600 snapshots, which include the transcripts, were the same byte for byte.

## What is left
- **A merge still passes over the job,** at 3 ns a group. Between the two sizes it grows 20 times, as the smaller table is about the size of the processor's cache.
  An index by owner would take 16 bytes a group, or 480 MB at 30 million, to save 18 ms on a rare event.
- **A capture still encodes the sessions,** which follow the fleet and not the job: about 10 ms for 40,000 machines.
- **Opening a job fills its tables while its shard waits:** 55 ms at 600,000 groups and 550 ms at 6 million, here. Only other jobs on that shard notice.
  Filling pages at first use would move the pause to the first draws. A cure has every replica build the tables beforehand, off the goroutine that deals.
