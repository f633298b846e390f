# Many machines: faults, scaling out and 400,000 volunteers

All runs used `capline drill --attach` on rented virtual machines (AMD EPYC, 4 GiB a core, 20,000 open files a process), with
SeaweedFS 4.18 as the blob store. Traffic went through tunnels that use the machines' own cores: about a third of a busy one-core
ledger. Processors can differ twofold between machines, and an fsync took under a millisecond. CPU is from `/proc`, and rates over
time are from placers' counters, which include resends. Each row is one run.

**The most machines in any run was 31.** Of 932 more that were asked for, 781 came, after 24 minutes. No time or budget was left to use
them, so nothing was measured on a hundred machines or on a thousand. Six later requests for ten machines, over 100 minutes, all found none,
so the fixes that these runs led to have been tried only [on one host](#the-same-loads-on-one-host).

## Faults
`outside-faults.json` at 70fac13: 5,915 volunteers' machines, 3 million grants, an ideal of 147.6 s, and 19,000 grants a second when
undisturbed. Ledgers, three placers and three slices had two cores each. A power cut drops writes that were not synced.

| five replicas: 202.2 s, every promise held | what followed |
|---|---|
| power cut of one ledger for 5 s, then of the one that led most | no second without grants; the first fell while jobs were still opening |
| power cut of all ledgers for 3 s | grants resumed within about a second of the restart |
| two ledgers cut off for 10 s; then all that one sends lost for 10 s | no second under 17,000 grants |
| placers cut off from ledgers for 10 s | the run's longest stall, 10.6 s |
| 80 ms round trips between ledgers for 25 s | no election; 15,000 to 18,000 grants a second |
| one ledger destroyed, and another's disk filled | the second exited and named the cause; three carried on at full rate; it rejoined once there was room |
| the destroyed one replaced, with an empty disk | whole within 2 s, but the jobs had ended by the time that the machine came |

With three replicas the drill took 189.9 s, its longest stall was 4.0 s, and every promise held. It had power cuts of one ledger,
of all ledgers and of a placer, a partition, a one-way partition, and a ledger that came back under load with an empty disk.
An earlier try never began: the start script launched new ledgers before the old ones had freed their port.

## Scaling out
`many-hosts-N-ledgers.json`, three replicas. **Ledgers had one core**, to make them the limit. For every three there were two placers
and two slices of eight cores. At the peak most ledgers were over 90% busy, and placers about 20%. Hands averaged 25 to 29 tasks.
Every promise held in every run.

| ledgers | commit | grants a second, best 10 s | of linear | whole run | of linear |
|---|---|---|---|---|---|
| 3 | 6b7a22f | 459,000 and 480,000 | | 341,000 and 298,000 | |
| 6 | 6b7a22f | 903,000 and 972,000 | 100% | 574,000 and 658,000 | 96% |
| 12 | 6b7a22f | 1,683,000 and 1,827,000 | 93% | 770,000 and 868,000 | 64% |
| 3 | 70fac13 | 401,000 and 472,000 | | 263,000 and 300,000 | |
| 6 | 70fac13 | 846,000 | 97% | 528,000 | 94% |
| 12 | 70fac13 | 1,224,000 | 70% | 476,000 | 42% |

A grant cost 4.8 to 6.0 µs of ledger CPU over all three replicas at 6b7a22f. The aim of 80% of linear is met at the peak, and missed
over a whole run of twelve. That run lasts 30 s, and the first 8 go on one customer's upload and on filling eight caches from one store.
At 70fac13 placers paid rent before loading a pack, and that start took about 28 s.

## The reference load and ten times its fleet
31 machines of eight cores: five ledgers with five replicas, 30 placers on ten, 36 slices on twelve, three for the store,
and the coordinator. Groups were one document of 16 to 32 bytes.

| | `many-hosts`, 6b7a22f | the same, c8cbd19 | `many-hosts-tenfold`, c8cbd19 |
|---|---|---|---|
| machines, owners | 40,394, 22,000 | the same | 403,408, 220,000 |
| jobs | 50 of 600,000 groups | the same | 50 of 300,000 |
| faults | 10% paused for 90 s, a merge, a ledger lost for good | the same | a merge |
| promises | all held | all held | all held |
| seconds, and the ideal | 302.9, 161.2 | 302.6, 161.2 | 635.5, 153.1 |
| grants a second, best 10 s | 336,000 | 346,000 | 193,000, of tasks of 1 to 5 s |
| wait, median and p99 | 13 ms, 1.7 s | 13 ms, 0.7 s | 19 ms, 30 s |
| longest stall | 6.5 s | 3.0 s | 17.3 s |
| largest ledger, and placer | 2.9 GiB, 2.3 GiB | 3.2 GiB, 2.2 GiB | 3.3 GiB, 1.5 GiB |

The last two ran while the 932 machines were joining the same network. The 403,408 enrolled in about 40 s.

**The store set the pace.** Each placer loads all 2.3 GB, so 69 GB in all. One of the store's three gateways gave only 130 MB/s, and its
ten placers served little for 200 s. Ledgers probed the store through that gateway too, and paused dealing 6 to 12 times a run.

**A guess that was mostly wrong.** A read that had waited 2 s for its pack made a ranged read, and those seemed to crowd out the loads.
Since c8cbd19 it waits. The p99 wait and the longest stall fell by more than half, but the first 40 s were slower, the same placers
starved, and the total did not move. One run each cannot settle whether it is a gain.

**Two more troubles showed in the tenfold run.**
- It was 99.9% done by 333 s, and the last tasks took 300 s more. Outages of the store had led to [hands of minutes](hand-size.md).
- Two placers reached 19,926 connections, against a mean of 13,400, and ran out of open files. That was the end of a [storm of reconnections](even-placers.md),
  which [could also go on for good](overload.md).

## The same loads on one host
One 32-core host ran the servers and the fleet, with a folder as the blob store. So these runs say nothing about networks, or about a store that many placers fill from.

| | `reference-with-faults`, cda0149 | `many-hosts-tenfold`, f9c25e9 |
|---|---|---|
| servers | 5 ledgers of five replicas, 32 placers | 3 ledgers, 40 placers |
| machines, owners | 40,282, 22,000 | 403,408, 220,000 |
| promises | all held | all held |
| seconds, and the ideal | 192.6, 159.9 | 213.7, 153.1 |
| server CPU a grant, at ledgers and placers | 24 and 12 µs | 30 and 52 µs |
| longest stall | 0.43 s | 2.2 s |

The second was bound by the host: it held 160,000 grants a second, and the fleet took three fifths of the processor time. It was 96.8% done at 199 s.

## A quicker start, tried and taken out
Twelve ledgers miss 80% of linear over a whole run because nothing can be dealt for its first 8 s. All of a customer's jobs share its link, so none opens until nearly
all can. The client was changed to upload first the job with least left (`experiments/placement/variants/least-left-uploads-first.patch`).

On one host `brackwater-tenth` did start earlier, with 140,000 hands dealt by 4 s against 129,000. But its p99 wait went from 13 ms to between 39 and 59. All 40,000 machines wake
when the first job opens, and those waits are 0.85% of the run's, so any further 6,000 slow ones decide the percentile. Working beside the other uploads added about that many.
The gain that it was meant for could not be measured, so it came out. It is still the first thing to try on separate machines.

Waking the fleet at a measured pace would take that wave out of the percentile too. It was not built: while any machine is parked, others may not walk in, so
a limit on wakes would become a limit on all hands.

## What would limit the next tenfold
This is inference.

1. **Input.** Where groups are tiny every placer loads every job, so the store's traffic is placers times input. Two designs would end that, and neither is built.
   Placers could fetch hands from the peer that caches the job, which adds a hop and a protocol. Or each could send its machines to a few shards only, which shows each job fewer owners.
2. **Placers.** Four million machines need about 300 at a limit of 20,000 open files, and a token holds 256 addresses. They would have to share DNS names.
3. **Ledgers.** Three took about five cores in all at 160,000 one-task grants a second. Every shard keeps a session for every machine, and one directory hears every heartbeat.
