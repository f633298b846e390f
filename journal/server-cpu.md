# Server CPU a grant

*A record of what was found at the commits that it names.*

The first part is from before bids. [The second](#after-bids) has today's costs, and [the third](#memory-on-brackwater-fifty) today's memory.

The new protocol cost three times the release's CPU at saturation: `capacity` took 20.3 s at 52.8 µs a grant at `3c88fe2`, and 5.9 s at 16.7 µs at `84cb0bb`.
The aim is 22. This entry says where the time went and what won part of it back. [performance.md](../docs/performance.md) has the final, alternating runs.

All figures are from otherwise idle 32-core EPYC virtual machines, a fresh one for each group of rows. **Each is one run.** Like runs differed by up to 30%
(38.3 and 49.7 µs for one build), so the counts of requests are better evidence than the times. A profile or counters were on where a row says so.

## The roofline

`capacity` makes 4.19 million grants to 40,000 machines, so a machine gets only about 100, and whatever is paid once a machine shows.

| cost | µs a grant, from the profiles |
|---|---|
| the kernel, on three replicas | 7 to 9. The release's took 1.5 to 4 |
| X25519, once for each machine and ledger | 1.2 to 1.8. The release had none |
| keys, stamps, the policy's and the books' records | about 4 |
| the upload and the records, at placers | about 2.5 |
| a request: a read and a write at a placer, TLS, two seals, a turn | 50 to 60 a request, so 6 to 7 at the release's 9 grants a request |

That is 21 to 24 µs before any entry is written, so this design's floor is about at the aim. At `3c88fe2` the gap was requests: 1.2 million, and 630,000 wakes.
The drill's *time* is the simulated fleet's. It takes 46 µs a grant or more against the release's 20, of which about 9 is zstd, and it shares the host.

## What was tried on `capacity`

| build | s | µs (ledgers + placers) | grants a request |
|---|---|---|---|
| `3c88fe2`, profiled | 20.3 | 52.8 (32.0 + 20.8) | 3.4 |
| with 1 to 5 below, profiled | 24.7; 29.4 | 48.4 (32.7 + 15.7); 56.1 | 5.2; 4.6 |
| the same with no limit on a hand, as an upper bound | 19.8; 29.7 | 38.3; 49.7 | 7.0; 5.1 |
| with 1 to 7, profiled | 28.9 | 50.7 (31.7 + 19.0) | 5.2 |
| with 8 and without 4, profiled | 15.9 | 36.4 (24.4 + 11.9) | 8.8 |
| and at most 32 tasks held | 11.9; 14.5 | 28.1 (18.7 + 9.3); 34.1 | 8.5; 9.5 |
| at most 20 (kept) | 11.7 | 28.3 (19.0 + 9.3) | 7.8 |

Changes 1 to 3, and 6 and 7, were **not measured one by one**.

1. **A queue too short to hide a round trip is finished first.** The agent used to top up at its first result. After a short deal it now waits until half is done.
2. **A link's rate leaves out the wait for the ledger.** At saturation that wait made a quick link look slow, which shrinks a batch.
3. **A lot prefers a machine with work at the shard**, and any ask may take up an invitation. In the middle of `real-fleet`, calls fell from 20,000 to 12,000 in 30 s.
4. **Failed: no call while the winner is due anyway.** It waited for the links' delay, which reaches 8 s on a saturated fleet and is stale at once when the fleet falls idle.
   The last 60 cards then took 8 s.
5. **Reading ahead** in the kernel and the policy, and one pass over the open jobs. See below.
6. **Tiny tasks do not count against a machine's claim of cores.** That limit had cut half of all asks.
7. **Entries are spaced by the links' delay too.** They fell from about 1,700 a second to under 600. One costs the three ledgers about 1.5 ms.
8. **One lot wins up to 12 tiny combines.** The 169,000 combines were 4% of grants and about half of all requests, since each took a call, an ask and a report.
   This was the largest gain. Every owner is as likely to win as before, but wins come in lumps. The same step stopped copying the policy's table of tasks as it grows.
9. **Large hands lost.** With up to 128 held, 2.4 million tasks were out at once, for 8 s each, and every table and buffer was cold. They saved no requests over 32.

## The ledger alone, one task a request

| build | thousand attempts a second | µs |
|---|---|---|
| `3c88fe2` | 465 | 28.5 |
| the kernel reads ahead (profiled) | not recorded | 21.1 |
| the policy too, and the digests (profiled) | 571 | 21.9 |

The last step took `Plan` from 5.0 to 2.8 s of a 45 s profile. Reading digests ahead only moved their cost: 3.95 s before, and 1.89 + 1.72 after.
What is left is flat: the kernel 40%, opening requests 12%, sealing replies 10%, the policy 15%. Next would be to keep a task's first digest beside it, and not in a map.

## At the real fleet's load

In its middle `real-fleet` makes 32,000 grants a second in 11,000 requests, heartbeats included. With three drills on one host that cost 58 + 33 µs a grant,
and 125 over a whole run, at 1.7 grants a request. **The aim of 60 is missed.** A home's five cores finish about three tasks in the 5 s that a result may wait, so
the middle cannot do much better without longer waits or cheaper requests.

- **Failed: [results wait 8 s](../experiments/server-cpu/longer-waits.patch).** It gave 1.8 grants a request for 1.7, took 231 s for 224, and broke the limit of 4.02 reads.
- **Most of the rest is the end of the jobs.** With 12 jobs in place of 50, 0.8 million of 2.1 million requests were idle machines' asks that got nothing, at each shard in turn:
  slow machines every 2 s, and large owners who wait for their allowance. Another 0.4 million carried one result and got one task. Longer rests on a large fleet are untried.
- **A result that waited to share a request was judged late.** On `brackwater-tenth` that offered it to the owner's other machines, and left its own with nothing ahead.
  With 10 s of grace before a job's end, calls fell from 109,000 to 25,000 in 30 s, and requests from 429,000 to 329,000.

## After bids

Bids raised `capacity-mix` to 1.4 times the CPU of `59ac79b`. The aim is about 0.83 times, which is 1.1 times that of `84cb0bb`.
[`count.py`](../experiments/server-cpu/count.py) prints a drill's counters second by second. Three runs of each in turn, on an idle host of 32 EPYC threads:

| for 3.4 million grants | `59ac79b` | `0bf2721` |
|---|---|---|
| µs a grant | 40.2, 30.0, 33.0 | 48.3, 43.5, 45.7 |
| requests, thousands | 631, 563, 504 | 548, 390, 486 |
| turns in the log, thousands | 614, 551, 491 | 974, 736, 849 |
| bids handed back, thousands | | 408, 373, 364 |
| entries, thousands | 7.5, 6.5, 7.3 | 21.9, 20.0, 20.2 |

**The largest waste was entries.** A round was a 24th of a task's own time, so short tasks got 2 ms, though each was out for about a second.
An entry costs the servers about 2 ms of CPU, with the reads, writes and wake-ups around it.

The other suspects were small. By the profiles a bid that is handed back costs about 6 µs at both servers together, of which 1.5 is opening it, so all were under 2% of the run.
Two thirds of them met a call that had no task for that machine. A request carries 6 to 9 grants, against the release's 5 to 7. A folder store makes no loans.

### What each change gave

*Idle* is that host. *Shared* is one at a load of 70 to 370, where only large differences and shares of one profile mean much.

| change | measured on | before | after |
|---|---|---|---|
| 1. A round is a 24th of the time that the quickest job's latest tasks were out | `capacity-mix`, idle, µs a grant | 52.8, 49.6 | 46.4, 39.0, 35.1 |
| | its entries, thousands | 23.1, 22.0 | 2.2, 2.2, 2.1 |
| | `small-beside-large`, shared, side by side, µs | 117 | 73 |
| | `leader-dies`, likewise | 96 | 60 |
| 2 to 6 together | `capacity-mix`, idle, in turn, µs | 46.4, 39.0, 35.1 | 37.4, 37.1, 34.2 |
| 2. A bid that was handed back is offered again at once, so its letter's answer shares a write with the deal | not by itself | | |
| 3. A placer finds its calls without maps | share of the placers' profile, with 1 | 3.9% | 2.6% |
| 4. Outboxes have a pool of their own, apart from the buffers that carry records | MB that `send` allocated at three placers | 310 | 17 |
| 5. A job's listed owners are counted once a survey, and not for each lot | share of the ledgers' profile | 3.0% | under 0.5% |
| 6. A batch of opened requests grows by doubling. The cipher had copied it whole for each request | MB that this copied | 467 | not measured |
| 7. A deal's records are read ahead | `BenchmarkResident`, eight of 256 bytes, ns each | 534, 600, 620 | 316, 347, 403 |
| | of 1,200 bytes | 784, 882, 951 | 854, 855, 856 |
| 8. A combine's inputs are read ahead once for a lot, and not for each owner | `BenchmarkLot`, shared, µs | 6.5, 8.1, 14.7 | 5.6, 6.1, 6.8 |
| 9. A placer writes to a ledger at most ten times in a round | a minute of `real-fleet`, shared: seconds in placers' links | 4.6 | 1.3 |
| | in ledgers' links, and in both servers' schedulers | 10.3 and 9.6 | 5.2 and 3.8 |
| 10. The watch reads machines ahead | the same minute, seconds in the watch | 4.8 | 2.8 |

With 9 and 10 that minute's profiles fell from 111 s to 90, while the kernel's part, which neither touches, rose from 13.8 to 15.1.

Longer rounds cost a job's end a little. In the runs side by side the slowest small job took 5.6 s for 5.3, `leader-dies` 24.0 s for 23.2 with a stall of 0.22 s for 0.17, and `churn` 48.4 s for 46.8.

### Where it stands

In turn on the idle host, with every run given. **The aim of 0.83 times the release on `capacity-mix` is missed, at 1.00.**

| | `59ac79b` | `b163a0a` |
|---|---|---|
| `capacity-mix`, µs a grant | 32.2, 33.2, 32.3 | 32.7, 32.3, 30.2 |
| `capacity`, µs a grant | 34.7, 29.2 | 29.3, 30.7 |
| `churn`, s | 31.6 | 37.7 |
| `brackwater-fifty`, s and µs a grant | not run | 128.9 and 23.2. At `3f14f16`, on another host, 151.8 and 27.3 |
| the ledger alone with one task a request, thousand attempts a second | not run | 559, 541, 550, at 21.7 µs. It was 549 at 24.6 |

At `23c00a0`, three runs of each in turn, `real-fleet` cost 74.0, 63.3 and 64.4 µs against the release's 175.9, 157.0 and 154.3: 0.41 times by the medians, where the aim is half.
`capacity-mix` cost 43.5, 36.6 and 33.0 against 32.2, 35.4 and 32.4. The host's processors were contended in the first pair, and the candidate's run of it took 18.9 s for the others' 11 to 14.
Since `b163a0a` the policy has lost its larger first hands for tiny tasks and the watch's queue. Neither was timed alone.

On the shared host `real-fleet` cost 78.7 µs before changes 9 and 10, and 72.9 and 69.1 after. Those runs took 224, 243 and 233 s.
The host's load and other changes to the policy both came between them, so whether 9 delays a job's end is not known. It adds at most 20 ms to a request.

### What did not work, or was left

| idea | what came of it |
|---|---|
| Huge pages for the heap, by collapsing its mappings as it grows, or by advising a large range at the start | A miss over 1 GiB falls from 545 ns to 300. But with one ledger of each kind in one run, the kernel took 6.1 and 5.8 s against 5.6 with neither, and no placer gained |
| Reading ahead 2 KiB of each record, and not 256 bytes | Slower than none: 750 ns for a record of 256 bytes, and 1,100 for one of 1,200 |
| X25519 from a library with assembly | Not built. It could save at most 2% of `capacity-mix`, and would put a second implementation in the path of every key |
| Fewer retries of bids that a shard keeps handing back | Not built. They are bounded at 1,000 a second for each placer and shard, so 32 placers and 24 shards can make 770,000, or about 5 cores among all servers. The same bound sets how fast a last card finds a machine |

### The roofline now

From one profile of `capacity-mix` on the shared host, after changes 1 to 5, in µs a grant:

| ledgers | | placers | |
|---|---|---|---|
| the kernel, on three replicas | 5.6 | writes to machines, of which TCP is 3.3 | 4.4 |
| the policy | 4.0 | reading and forwarding requests | 1.7 |
| keys, and sealing replies | 1.2 | the upload of 1.3 GB, and mapping it | 1.9 |
| X25519, for each machine and ledger | 1.6 | copying and checking records | 1.2 |
| opening requests, and stamps | 1.3 | settling verdicts, and calls | 1.4 |
| the rest: the log, links, archives, customers, the collector, the scheduler | 7.0 | the rest: links, the collector, the scheduler | 4.6 |

That is 36 µs, of which changes 6 to 10 have since taken about 4, where the aim comes to 27. The named lines alone were 24, so the aim is out of reach without less work in the kernel and the policy, or fewer writes.
A machine gets only 85 tasks in this drill, so its first small deals and its agreements show,
and so do the upload and the archives. The steady middle costs 27 µs. What is left in the kernel and the policy is chiefly misses in the cache.
Combines are under 5% of the grants, but each takes a lot, a call, a deal and a request of its own. Dealing several at once was the largest gain before bids, but the seed now draws a lot for each.

## Memory on `brackwater-fifty`

**A ledger** peaked at 4,461 MiB at `cd55877`, against an aim of 4,096. About 3,500 of that is the jobs' tables, and the collector let the heap grow by a quarter. But a collection costs only what it marks,
and those tables have no pointers. The headroom is now the size of the part that has them, and at least 256 MiB or 5%. That gave 3,817 MiB at `3f14f16`, and 3,768 at `b163a0a`.

**A placer** took 48 KiB a machine at `cd55877` and 58 at `3f14f16`, and machines were not the cause. With a folder store every placer maps every pack, and it kept a copy of each one's index for good:
4 bytes a group, or 120 MB here. It now keeps none of a pack that it maps, and took 140 MiB, or 29 KiB a machine, at `b163a0a`.
