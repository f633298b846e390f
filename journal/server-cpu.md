# Server CPU a grant, after the kernel and the policy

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

- **Failed: results wait 8 s.** It gave 1.8 grants a request for 1.7, took 231 s for 224, and broke the limit of 4.02 reads.
- **Most of the rest is the end of the jobs.** With 12 jobs in place of 50, 0.8 million of 2.1 million requests were idle machines' asks that got nothing, at each shard in turn:
  slow machines every 2 s, and large owners who wait for their allowance. Another 0.4 million carried one result and got one task. Longer rests on a large fleet are untried.
- **A result that waited to share a request was judged late.** On `brackwater-tenth` that offered it to the owner's other machines, and left its own with nothing ahead.
  With 10 s of grace before a job's end, calls fell from 109,000 to 25,000 in 30 s, and requests from 429,000 to 329,000.

## Memory on `brackwater-fifty`

At `cd55877` a ledger peaked at 4,461 MiB, against the release's 3,222 and an aim of 4,096. No heap profile was taken. Letting a large heap grow by 8% between collections,
and not 25%, gave 4,014 MiB, 126 s and 24.1 µs a grant at `2216759`, against 121 s and 22.2. That is one run each, on different hosts, and leaves only 2% to spare.
It is not in the product: [experiments/server-cpu](../experiments/server-cpu) has the patch, and the one for longer waits.
A placer peaked at 48 KiB a machine against 29, which is unexplained.
