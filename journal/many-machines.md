# Many machines: faults, scaling out and 400,000 volunteers

*A record of what was found at the commits that it names.*

Three protocols have run on separate machines: [bids](#bids-and-400000-machines), which is today's, [the wakes and calls of `59ac79b`](#three-sites-and-real-cores), and [the hands of `84cb0bb`](#the-first-release).
`docs/performance.md` has the current figures, and `59ac79b`'s run on 1,000 hosts.

## Bids and 400,000 machines
89 rented virtual machines (AMD EPYC), set up by `scripts/many-hosts`: 12 ledgers with five replicas, 32 placers, 40 slices and 4 for SeaweedFS, all of four cores, and a coordinator of eight.
The slices were 80 ms from the rest. Traffic went through tunnels on the hosts' own cores. The drill is `many-hosts-real-tenfold`, whose floor is 188.2 s. Every row is one run.

| commit | faults | seconds | over the floor | thousand grants a second | what it showed |
|---|---|---|---|---|---|
| `59ac79b` | none | | | | Collapse, at half of this load. |
| that, with the prototype of flow control | one host slow by chance | 714; 290 for 46 jobs | 3.8; 1.54 | 310 | |
| `50a7528`, the first with bids | none | 285 | 1.51 | 330 | [Slow ledgers passed the lead round](slow-ledgers.md#what-failed). Machines spread over all shards, and large owners' bids [took the credit](bids.md#what-was-decided-on-the-way). |
| `decdfdc` | none | 246 | 1.307 | 314 to 320 | The jobs' ends took 3.4 times the steady requests, and idle placers 2.8 cores. |
| `10b6233` | a slow ledger, a placer's power cut, a tenth paused | 250 | 1.33 | | The slow ledger's two shards moved once, in 0.34 and 0.98 s, and were not handed back. |
| `9a31be0` | none | 229 | 1.216 | 316 | [Shards that know each other's backlog, and batches to the last](job-endings.md) took 17 s off. Its hosts' samples and its summary were not kept. |

At `decdfdc`, in the steady middle:

| role | cores that its processes used | µs a grant | hosts busy |
|---|---|---|---|
| ledgers | 14.5 of 48 | 46 | 53% |
| placers | 14.2 of 128 | 45 | 42% |
| slices | 38.5 of 160 | 122 | 49% |
| the store | 2.9 of 16 | 9 | 25% |

So the simulated volunteers' cores set the pace, and not the servers. Most of a placer's host went to tunnels and the kernel.
At the jobs' ends machines held nothing ahead and reported each result at once, so each task cost a request. Shards then handed back up to 960,000 bids a second, and the ledgers' hosts were 72% busy.
Of the idle placers' 2.8 cores, 1.7 were spent with no machine at all, [on waking](idle-machines.md#a-cluster-with-no-machines). Both have been worked on since. The ends have not been measured again at this size, and the idle fleet only [on one host](idle-machines.md#400000-idle-machines).

### Scaling out
`many-hosts-3-ledgers-stream` and `many-hosts-12-ledgers-stream` at `b9aeb55`, with three replicas, one after the other on the same hosts. Each ledger was kept to one core of two.
For each there was a placer and a slice of four cores, and both runs had the same two hosts for the store. Every promise held.

| | 3 ledgers | 12 | of linear |
|---|---|---|---|
| thousand grants a second, whole run | 166 | 552 | **83%** |
| the same, from 10 to 100 s | 178 | 637 | 89% |
| the same, in the first 10 s | 141 | 399 | 71% |
| ledgers' CPU a grant from 10 to 100 s, µs | 14.4 | 15.6 | |
| the share of their profile that is the kernel's `Apply`, and the policy's `Plan` and `Observe` | 39%, 17% | 40%, 18% | |
| seconds from 90% accepted to the end | about 14 | about 23 | |
| how busy the hosts of placers, slices and the store were | 40%, 54%, 20% | 46%, 62%, 55% | |

The profiles are alike, so no part of a ledger grows with the cluster. A grant costs 8% more, which is most of the steady loss. Requests carried 13 grants in both, but made 2.1 forwards against 1.8, since a machine's results are due at more shards.
The other six points go at the two ends. One store takes four times the upload. And a job never moves, so the run ends with the ledger that has most left: over 100 s the twelve led from 27,000 to 73,000 grants a second.
Moving a running job would mend that, and was not built: it is a hand-over of a cap between two logs, for a gain only while ledgers are the limit.

### What a million machines would need
This is inference from the runs above, for about 800,000 grants a second.

1. **About 30 ledgers and 80 placers of four cores**, to be as busy as these. At 20,000 open files a placer, 57 placers are the least.
2. **Fewer bids handed back at the jobs' ends.** Their bound is for each pair of a placer and a shard, so it grows sixfold while the ledgers grow 2.5-fold. This would bind first.
3. **Patience at the first enrollment.** The directory's one leader takes about 3,600 machines a second, so a million need five minutes.
4. **Loans that do not go to every placer.** With 80, a round's write to each keeper carries few records, and a write costs as much as a dozen loans.

## Three sites and real cores
These runs are of the protocol that `59ac79b` released.

98 rented virtual machines (AMD EPYC, 4 GiB a core, 20,000 open files a process), for 35 minutes. Traffic went through tunnels on their own cores, and an fsync took under a millisecond.

| hosts | cores each | ran |
|---|---|---|
| 12 | 4 | a ledger |
| 20 | 4 | a placer, or two for the tenfold fleet |
| 60 | 2 | a slice. Twenty each were 30, 80 and 150 ms from all the rest |
| 1 | 8 | SeaweedFS 4.18's master and filer, and the ledgers' gateway, so that marks do not queue behind packs |
| 3 | 4 | a volume server, and a gateway for a third of the placers |
| 2 | 8 | the drill, so that one run could seal while another was checked |

```sh
capline init cluster --replicas 5 --ledgers ... --placers ... --blobs 's3://capline/RUN?endpoint=http://GATEWAY:PORT'
capline ledger --config cluster/ledger-N        # under `taskset -c 3` for scaling out, with --replicas 3
capline placer --config cluster/placer-N        # with its own gateway in `blobs`; cache_mib 128 for real bytes
capline drill slice --join HOST:7700
capline drill drills/NAME.json --out out --attach --listen HOST:7700 --slices 60
```

CPU is from `/proc`, and rates over time are from ledgers' counters, which include resends. The checks allowed 151 ms of doubt about the slices' clocks.
The builds of a2f5fd8 let 256 machines of a slice enroll at once in place of 68, to shorten the start. That [backfired](#enrolling), and was not kept.

### The storm
`many-hosts-real-storm`, unchanged. Its tasks are a quarter as long as `real-fleet`'s, and its documents have 16 to 64 bytes against 40 to 200.
A ledger lost power at 65 s and restarted at 85 s. The far site was cut off from all servers from 135 to 155 s.

**The first run, at be779c3, never reached its overrun**, and was stopped after five minutes. Two farms must together read over 3,000 groups of a job that opens at 25 s, and they read 632 and 1,374.
A farm has far more machines than its allowance keeps busy, so a shard rests each for up to a minute. The new job was over in about 50 s, and nothing told the resting machines of it.
Since 5e3e068 a change in a shard's epoch, as for a new job, ends its rests. On the same drill the overrun then came at 46 s, when the farms that were listed had each read 1,439 to 1,703.

The second run, at 3cbbc0a with that change, held every promise: 519.7 s against a floor of 470.2, 61.8 million grants, at most 4.004 reads a group, and a longest stall of 2.6 s.
The further job was held, and named the owner's 3,092 groups. The rate was 126,000 grants a second when undisturbed, at least 106,000 over any of its 10 s steps through the pause and the power cut,
and 86,000 with the site cut off. Jobs ended between 418 and 520 s.

| role, from 200 to 480 s | cores that its processes used | µs a grant | hosts busy, mean and most | largest process |
|---|---|---|---|---|
| ledgers | 11.7 of 48 | 93 | 51%, 70% | 2.1 GiB |
| placers | 12.2 of 80 | 97 | 55%, 61% | 160 MiB |
| slices | 22.7 of 120 | 181 | 43%, 76% | 217 MiB |
| the filer, mostly for marks | 3.5 of 8 | 28 | 57% | 1.7 GiB |
| volumes and their gateways | 1.3 of 12 | 10 | 19%, 27% | 2.0 GiB |

So the simulated cores set the pace. The rest of a host's time, about 70% of it at placers, went to tunnels, the kernel and the hypervisor.
A request carried 3.2 grants. A commit took 22 ms with its mark, but in the first run 131 ms while the fifty jobs uploaded through the same store.

**Seen and not mended.** In the first run two of the fifty jobs ended by 144 s, when the rest were a quarter done. They shared a shard with the further job, whose customer has half the fleet.
The shard got that half, and they got what that job did not take, probably for want of uploaded groups.

### Scaling out
`many-hosts-N-ledgers`, with 5 placers and 15 slices for every three ledgers. The two runs of three ran side by side on different hosts. Every promise held in all six.

| commit | ledgers | thousand grants a second | of linear | best 10 s | ledger CPU a grant, µs | grants a request | jobs ended, s |
|---|---|---|---|---|---|---|---|
| be779c3 | 3 | 152, 208 | | 230, 275 | 14.9, 11.8 | 11.5, 14.0 | 34 to 40, 26 to 29 |
| | 12 | 466 | 65% | 761 | 17.4 | 8.8 | 25 to 52 |
| a2f5fd8 | 3 | 174, 175 | | 276, 228 | 12.6, 12.4 | 16.3, 16.5 | 27 to 35, 33 to 35 |
| | 12 | 390 | 56% | 671 | about 17 | 14.5 | 45 to 62 |

At be779c3 the 65% is the product of two things, and neither has a small cure.
- **A grant costs more: 77%.** Every shard knows four times the machines and owners, and talks to four times the placers. Calls for combines make requests smaller. Half of a ledger's time is the kernel's `Apply`.
  Shared lots, in a2f5fd8, cut the wakes from 1,037,000 to 159,000. That cost did not fall, in a run that was disturbed.
- **Ledgers are idle for longer: 86%.** One customer uploads 2.2 GB to one store, so the full rate comes at 8 s and not at 4. Then each ledger has the same 2 million grants to deal, on hosts of unequal speed,
  and they finish between 36 and 52 s. A job never moves.

The last row is no fair measure. The store's gateways were logging failed uploads after the tenfold run, one volume's disk was 92% full, and another drill began to upload halfway through.
It dealt about 190,000 a second until 28 s, and about 600,000 from then on. No time was left to repeat it.

### Real bytes
`many-hosts-real-bytes` at a2f5fd8, on 5 ledgers, 12 placers with caches of 128 MiB, and 12 slices: 19.1 GB of mail, 6.5 GB stored and 13.2 GB delivered.
Every promise held. It took 128.4 s against a floor of 109.7, at 4.004 reads a group at most, though its first 33 s shared the store and its hosts with the run above.
From 60 to 110 s ledgers' hosts were 41% busy, placers' 35% and slices' 41%. The store's own reads were not counted.

### The tenfold fleet collapsed
`many-hosts-real-tenfold` at a2f5fd8: 403,764 machines, and groups of one document of 16 to 32 bytes. It was stopped at 150 s with 5.6% accepted, so no promise was checked. [Flow control](flow-control.md) has since mended this.

| seconds | thousand keys sent a second | MB/s of input delivered | thousand wakes and calls a second |
|---|---|---|---|
| 10 to 20 | 250 | 20 | 36 |
| 30 to 40 | 545 | 14 | 53 |
| 60 to 70 | 563 | 13 | 251 |
| 100 to 110 | 51 | 7 | 560 |
| 140 to 150 | 63 | 1 | 403 |

No sample after the first 10 s found a placer fit. From 40 to 84 s placers' hosts were 94% busy, of which the placers had 31 cores in 80, and slices' hosts were 87% busy. Ledgers' were 43% busy.
Over the first 40 s the volumes' hosts were 82% busy, with the upload and with 133,000 reads of single groups, and placers logged that too many reads were waiting for the store.
At 84 s the jobs had charged 13.9 million grants and accepted 1.5 million groups, and 33.7 million keys had been sent, so most were resends.

The hosts were too small for the load: at the storm's cost for a grant, the placers' would carry about 230,000 a second. But the rate should have settled there, and it fell. The likely chain, which is inference:
1. Ledgers deal at their own pace, whether or not a placer can attach the input. A fleet that wakes all at once asks for millions of tasks.
2. Loans between busy placers run late, and go round to the store, which is still taking the upload.
3. Machines whose input does not come ask again, and are sent all their keys again.
4. Wakes and calls that go unanswered lead to more of them.

A placer that stopped asking for fresh cards while its deliveries are late would cut the chain at its first link. That was not tried.

### Enrolling
The directory's leader opens and answers every enrollment, and X25519 was a quarter of its profile. With 15,360 machines calling at once its host was over 90% busy, and 403,764 took about 200 s.
Meanwhile shards logged about 300 times that they could not follow the directory, so **a flood of enrollments would pause running jobs**.
On a leader of one core, 24,000 machines took about 10 s when 4,080 called at once, and over 90 s when 15,360 did, though the store was failing by then. The leader seems to spend its time on calls that have timed out.

### What would limit the next tenfold
This is inference, in the order in which each would bind.

1. **Nothing holds dealing to the pace at which input is delivered**, as above. That binds already.
2. **The directory's leader.** Enrollments and heartbeats compete with the shards' polls, which should come first.
3. **The store.** 25 logs' marks kept 3.5 cores of one filer busy, and commits were six times as slow during an upload.
4. **Placers' packets.** With 40 placers nearly every group is a loan, so a request of three grants makes several round trips between placers.

## The first release
These runs had machines of one core, and no delay between volunteers and servers.

All runs used `capline drill --attach` on rented virtual machines (AMD EPYC, 4 GiB a core, 20,000 open files a process), with
SeaweedFS 4.18 as the blob store. Traffic went through tunnels that use the machines' own cores: about a third of a busy one-core
ledger. Processors can differ twofold between machines, and an fsync took under a millisecond. CPU is from `/proc`, and rates over
time are from placers' counters, which include resends. Each row is one run.

The first runs had at most 31 machines. Of 932 more that were asked for, 781 came, after 24 minutes, and no time or budget was left to use them.
So the largest runs of this release had [a hundred machines](#a-hundred-machines).

### Faults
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

### Scaling out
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

### The reference load and ten times its fleet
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

### The same loads on one host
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

### A quicker start, tried and taken out
Twelve ledgers miss 80% of linear over a whole run because nothing can be dealt for its first 8 s. All of a customer's jobs share its link, so none opens until nearly
all can. The client was changed to upload first the job with least left (`experiments/placement/variants/least-left-uploads-first.patch`).

On one host `brackwater-tenth` did start earlier, with 140,000 hands dealt by 4 s against 129,000. But its p99 wait went from 13 ms to between 39 and 59. All 40,000 machines wake
when the first job opens, and those waits are 0.85% of the run's, so any further 6,000 slow ones decide the percentile. Working beside the other uploads added about that many.
The gain that it was meant for could not be measured, so it came out. On a hundred machines that start took 4 s, and the end of the run mattered more.

Waking the fleet at a measured pace would take that wave out of the percentile too. It was not built: while any machine is parked, others may not walk in, so
a limit on wakes would become a limit on all hands.

### A hundred machines
162 cores: five ledgers of four, 32 placers of two, 54 slices of one, eight for the store of two, and the coordinator. Each server had its own gateway to the store.
Ten of them came first, and ran `outside-faults` in 192.9 s with every promise held. Its faults were a frozen placer, placers cut off from each other, a ledger cut off, a one-way partition,
and a power cut of all ledgers and two of the three placers. The longest stall was 4.6 s.

| | `many-hosts` with one document a group, just before 92ee7e8 | `many-hosts`, 73037ba | `many-hosts-tenfold`, f75907e and the fix below |
|---|---|---|---|
| input | 2.3 GB | 7 GB | 1.2 GB |
| faults | 10% paused for 90 s, a merge, a ledger's power cut for good | the same | a merge |
| promises | all held | all held | all held |
| seconds, and the ideal | 206.2, 161.2 | 219.0, 161.2 | 295.3, 153.1 |
| wait, median and p99 | 27 ms, 0.43 s | 38 ms, 0.65 s | 1.0 s, 4.5 s |
| longest stall | 1.1 s | 1.4 s | 0.7 s |
| largest ledger, and placer | 3.3 GiB, 435 MiB | 3.3 GiB, 954 MiB | 3.4 GiB, 1.3 GiB |

On 31 machines the first took 303 s and the last 636. The store was larger this time too, so that gain is not all from [shared caches](shared-caches.md).
The second spends its first 15 s on one customer's upload. The third was bound by the simulated fleet at about 120,000 grants a second:
its machines were 100% busy, of which the slice itself had 23% and the rest went to tunnels, the kernel and the hypervisor. Ledgers and placers were about 70% busy.

**Two runs failed on the way.** The first of the 7 GB ones [collapsed](shared-caches.md#a-late-keeper-four-tries). The first tenfold one finished its jobs in 294.5 s, but could not be checked, since some slices took over two minutes
to stop. A stopped agent read its connection in a loop until another goroutine closed it, and 7,500 of them on one core kept that goroutine from running. On many cores it had never shown.

### Scaling out again
One-core ledgers as before, on the same hundred machines. Every promise held in every run. Figures are thousands of grants a second.

| drill, placers for three ledgers, commit | 3 ledgers | 6 | 12 | of linear at 12 |
|---|---|---|---|---|
| short, 3, ce0ed8b | 324 | | 916 | 71% |
| short, 3, three builds from 6567c25 to 92ee7e8 | 270 | | 809, 824, 947 | 80% |
| short, 3, be64124 | 310 | 511 | 807 | 65% |
| stream, 3, be64124 to 73037ba | 371 | | 1,215, 947 | 73% |
| **stream, 5, 3791286** | 280, 302 | 541, 510 | 988, 902 | 81% |
| the same, best 10 s | 423, 474 | 882, 893 | 1,616, 1,594 | 89% |

**The start was blamed, and the end was the cause.** In the short drill the 48 jobs ended between 14 and 30 s. A job never moves, so the run ends with its slowest ledger, and with three ledgers every one holds every shard.
The slowest was the directory's leader, whose process got 45% of its core against 53% for the others: the difference went to the kernel and the tunnel. Its profile was like another's, with `Apply` at 53% against 55%,
and calls under 5%. A small deficit is magnified, since a ledger must apply four other shards' logs at their pace, and its own two get what is left.

New jobs go to the emptiest shard, so a stream of them should even that out. The `stream` drills were written after the short one had missed, to test that. They are three times as long, and the slowest ledger still runs alone for the last 5 to 10 s.
With three placers for three ledgers, placers were about 90% busy, so the last set has five. That gave 88% and 75% in its two pairs. Like runs differ by up to a quarter, so this meets 80% by less than its noise.
The best 10 s flatter all sizes alike, since they fall in the first wave, when there is little to report.

Not built: handing a saturated ledger's leadership to an idle follower. Followers apply everything too, so it would speed only the tail, by about 2 s in 30. Giving the directory's leader fewer jobs needs more jobs than shards to work.

### What would limit the next tenfold
This is inference.

1. **Placers.** Four million machines need about 300 at a limit of 20,000 open files, and a token holds 256 addresses. They would have to share DNS names. Each would also check 300 peers a second.
2. **The directory's leader.** It hears every heartbeat and passes on every call. Enrolling and connecting 400,000 machines kept its four cores about 90% busy, and their heartbeats alone about half.
3. **Ledgers.** Every shard keeps a session for every machine, and sweeping them was a tenth of a ledger's time at 400,000.
4. **Input at one task a request.** A loan for each grant is dear, so every placer takes a copy while it has room, and the store again delivers placers times input: 40 GB in the tenfold run.
