# What a grant costs when the servers are nearly idle

*This still holds.*

**Problem.** A grant cost the servers 344 µs in `real-work` at `1ee4476b`, on a quiet host, and about 30 in `capacity`. The aim is 150. **The middle of the run now meets it, and the whole run does not.**
Each of twelve servers used a quarter of a core, so little was shared: a request carried one grant, and found its thread asleep and its memory out of the caches.

[`window.py`](../experiments/server-cpu/window.py) divides a window of a drill into the lines below. It uses `perf`, which also sees the scheduler's monitor thread.
*Quiet* is a 32-core virtual machine that ran nothing else. *Busy* is one at a load of 300 to 1,000, where work gathers into batches by itself. Each busy figure is one run.

## The account

Seconds 35 to 55, quiet, at `1ee4476b`, in µs a grant. Three runs gave 349, 308 and 293, and this is the second. A grant took 0.93 requests, 1.3 turns in the log and 0.5 bids that were handed back.

| ledgers, 178 | | placers, 130 | |
|---|---|---|---|
| Go's scheduler | 36 | writing to machines | 30 |
| its monitor thread | 30 | reading and routing requests | 23 |
| opening requests, sealing replies and X25519 | 25 | loans between placers | 17 |
| Raft, the disk and the marks | 19 | verdicts, bulletins and ticks | 15 |
| the policy | 14 | Go's scheduler | 12 |
| links to placers | 13 | its monitor thread | 12 |
| customers' calls and the feed | 12 | links to ledgers | 6 |
| the kernel, on three replicas | 11 | the collector | 6 |
| the collector, and the rest | 18 | the rest | 9 |

**The roofline of this protocol is about 57 µs.** A machine that holds work writes every 9 s, and keeps a result for 5 s at most, so this fleet needs about 0.45 requests and 0.9 turns for a grant.
A request takes a TLS record and a system call each way, 25 µs on loopback, where the sender also runs the receiver's TCP. A turn takes two or three seals and its routing, 15 µs.
Keys and the kernel add 12. Sixty entries a second, each with three synced writes, four messages and a mark, add 12. Handshakes and agreements after the faults add 8. The log's bytes are under 1.

## What each change gave

| change | measured as | before | after |
|---|---|---|---|
| 1. Sockets are used without telling the scheduler (`base/direct`) | the monitor's µs at ledgers and placers, quiet. Four of the six ledgers also had fewer processors | 30.2 and 11.7 | 6.9 and 0.7 |
| 2. A deal's small records are borrowed with no goroutine, and share one write | loans and writing, quiet | 47.2 | 39.1 |
| 1 and 2 | the whole window, quiet | 349, 308, 293 | 238, 238, 217 |
| 3. Results of long tasks may wait before their job is timed | requests a grant, a sixth of the fleet, busy | 0.97 | 0.66, 0.74 |
| 4. Only an ending job's own results are hurried | requests a grant, half of the fleet, busy | 0.59 | 0.60, 0.64: **no gain was seen** |
| 5. A call for an owner's pace is in one bulletin | bids declined for a grant, whole fleet, busy | 0.28 | 0.10 |
| 6. Rounds lengthen sooner for a new job | entries in 20 s, half of the fleet, busy | 823 | 526, 543 |
| 7. A placer reads, writes and ticks four times a round, not ten | not by itself. It adds about 30 ms to a round of 200 | | |
| 1 to 3, 5 to 7 and 11 to 13 | the whole window, quiet | | 166, 174, 168 |
| 8. A ledger runs on one processor while that is plenty | its scheduler over its other work, ledgers side by side, busy | 26%, 37% | 17% to 19% |
| 9. A ledger's sleeps may end 300 µs late | its monitor over its other work, likewise, with 8 | 28% | 17% to 19% |
| 8 and 9 | ledgers in the window, quiet | 102, 106, 102 | 85, 81, 88 |
| 10. A placer moves the full parts of its heap to huge pages | µs a request, placers side by side, busy | 77, 75 | 65 |
| 11. A cache that holds little keeps its packs whole | reads by range for 1,000 grants, half of the fleet | 8.1 | 3.3 |
| 12. A placer's heap has 48 MiB of headroom, and less garbage | the collector's share of a placer, with 2, busy | 8.7% | 2.2% |
| 13. A mark is signed with its request, and not as a stream | share of all that ledgers allocated | 13% | none |
| 14. A placer allows letters to shards that it has not heard of | machines dropped after every server was down | 129,697 | 0 |

**Change 14 mends a fault.** A placer allowed a connection five open letters, and two more for each shard that it knew. After a restart it knew none until their elections were over, and each machine repeated twelve.
So it dropped them all, and they shook hands again. Those 41 s cost 166 s of processor time, where the first 38 s of the drill cost 89. A slow disk had made the elections long.

Change 3 was found by counting why each request was sent. Two in three were one result that the shard had asked for at once.

## Where it stands

| server µs a grant | before | after |
|---|---|---|
| `real-work`, the window, quiet, without 4, 10 and 14 | 349, 308, 293 | 149, 145, 153 |
| `real-work`, whole, busy | 344 on the quiet host | 230 without 14. With it 251, in a run whose host's disk hung for a minute, and **204** with the servers' folders in memory. Only that run kept the small jobs' limit |
| `capacity`, busy, in turn | 24.1 at `73d01d6` | 25.0, of which 1.4 was huge pages for ledgers, which were then taken out |
| a quarter of `real-fleet`, busy, side by side | 127 at `73d01d6`, in 369 s | 90, in 282 s. Seven jobs passed their limit of 4.02 reads |

Changes to the policy and to small jobs landed between these runs, so not all of a difference is from this entry.

**What they cost.** Small jobs of short tasks were ready after 0.66 s at the median before, and 0.68 after. A placer in `capacity` peaked at 188 MiB, against 156 at `73d01d6`, and with a remote store it may keep 96 MiB of spent records.
A ledger whose load leaps has one processor for 150 ms.

## `capacity` still costs more, because of its lists

On the quiet host, in turn, `73d01d6` took 151, 126 and 118 s of the servers, and `21d6f5e4` took 146, 136 and 136, and about 2.5 s longer. The placers were equal.
The drill of `73d01d6` sent one digest for a job. Today's sends true [lists](known-documents.md), about 400 MB, on the clock. So its two large jobs open after 4 to 6 s on the busy host, and not after 0.1.
Until then few cards are on offer and deals are small. Small jobs then end early, and their archives are written on the clock too.

| busy, in turn, one run each | s | ledgers' µs | placers' | requests, thousands |
|---|---|---|---|---|
| `73d01d6` | 14.3 | 18.9 | 11.2 | 510 |
| today, with each list cut to 100 bytes | 15.0 | 17.5 | 8.9 | 559 |
| today, with true lists and 14 parts at once in place of 4 | 16.5 | 19.8 | 10.4 | 672 |

So the same work costs less than it did, and the drill asks for more. More parts at once left the large jobs opening at 4 s, and were not kept. The lists stay in the drill, since customers send them.
Both of today's rows have one more change: the watch passes over young attempts of a job with very many short ones. The policy then took 2.9 and 3.2 µs, against 3.7 before.

## What did not work, or was left

| idea | what came of it |
|---|---|
| Huge pages for ledgers | A follower's kernel gained about a sixth at light load. But a page took 4 ms to gather, which was 8% of the ledgers in `capacity`, where the kernel gained nothing. It would also leave copies of secrets in freed pages |
| The placers' governor for ledgers | It doubles, so it takes five steps to 32, and it goes by processor time alone, which a crowded host or a slow disk holds down. [speed.md](speed.md) had rejected it |
| X25519 from CIRCL | 66 to 82 µs against 82 to 193, busy. That is worth about 2 µs a grant, for a second implementation in the path of every key |
| Relaxed timers for placers, and loans asked for only four times a round | Together, with three placers, side by side: 3.99 s against 3.95 |
| Each placer loads packs of small records | Not built. The store's traffic would grow with the placers again |
| Rounds of 400 ms | Not built. By the account it would save 20 to 25 µs, but it adds 100 ms to every deal, and seconds to a small job |
| Raft's heartbeats half as often; fewer collections after a secret is dropped | Not built. Each would save about 2 µs, and narrow a margin |

**Wrong guesses.** The log, its syncs and the marks were the first suspects, and are 6%. The busy host gave 170 µs in the middle of a run where the quiet one gave 300, and showed too little of the waking.

What is left is flat, but for the policy's watch near the ends of jobs, the writes to machines and customers' calls. Each is 15 to 30 µs.
In the quiet window the directory's leader, which takes those calls, used 5.9 s and each other ledger 2.5.
