# Dealing at the pace of delivery

*This still holds.*

## The problem

`59ac79b` collapsed at a load that its servers could carry: 400,000 machines had 3% done after two minutes, and eight placers on 0.4 of a core had under half of `starved-placers` done at 300 s.
Nine loops turned lateness into work, and patching them one by one had [failed once already](overload.md). A prototype with credit and patient machines ended the collapse, but its fixed thresholds made it swing.

## The rule

Only finished work admits new work, and waiting costs nothing. With [bids](bids.md) a waiting machine sends nothing, so one control is enough: how many tasks may be between the offer of a bid and their input being in hand.

The credit moves as FAST TCP's window does, by `1 - took / prompt` for each task delivered, and by no less than -1/2. It grows only while half of it is in use.

**The baseline was the hard part.** Three were worked through, and the first two dropped before any run:

| baseline | fault |
|---|---|
| the least delay of the last 15 to 30 s, for each shard | A queue that never drains becomes the baseline, and it creeps up by the slack in every period. Capping it throttles a store that is really 2 s away to one bid at a time. |
| the same, but rising only while that shard has little in flight | Shards share the placer's processor. One with a small credit learns the others' queue as distance, pushes harder, and they learn from it in turn. |
| **one for the placer, rising only while nearly nothing is in flight** | A far store first takes all credit, and then gives it back within seconds. `TestDistanceIsNotTakenForAQueue` shows that. |

## Each change's gain

`drills/overload-steady.json` puts eight placers on 0.4 of a core, on a host of eight cores. The figures are groups a second from 25 to 80 s, one run each. Load 1 asks for about 3,600.

| | load 1 | 2 | 4 |
|---|---|---|---|
| bids and credit | 3,462 | 3,350 | about 630 |
| a placer that is behind with its reading takes no machine, and asks for 90 s of quiet | | 4,369 | 2,176 |
| crowded machines gather results and keep their pace; fewer pings and tries elsewhere; reading in rounds; accepting yields | 3,648 | 5,706 | 4,905 |

The last row is several changes that were not measured apart.

**Credit was not enough at four times the load.** The fleet's idle traffic alone was more than the placers had: 40,000 machines pinged every 10 s. Pongs came late, so machines looked elsewhere, and found
placers that called themselves fit, since the goroutine that keeps time ran promptly while the one that reads did not. One placer went from 4,963 machines to 1,104 in seconds, and the handshakes took what was left.
Fitness now follows the length of a round of reading.

**A packet a minute, or flight within 10 s?** An idle machine cannot have both. The placer now has a budget of about 200 pings a second, and tells machines how long to be quiet. Small fleets keep 5 s.
TCP's own keep-alive, which Go turns on, was sending four probes a minute each way on top.

## A starved placer ran on eight processors

With rounds of 200 ms, load 6 (59,500 machines) got half the rate of load 3. Its placers turned away 1,000 connections a second, from machines whose pings had gone unanswered.
Rounds of reading took over 8 s, and `gctrace` showed collections of 10 to 18 s, most of them with `GOMAXPROCS` at 5 to 8, on a twentieth of a core.

`processors.Fit` read the processor time before it changed `GOMAXPROCS`, and the clock after. A change stops the world, which is slow in a starved process, so the next tick was already due.
That sample had the change's cost and almost no length, and so doubled the processors. Each sample now starts after the change, and lasts 50 ms.

Groups a second from 25 to 80 s, as medians of three, with their ranges. Four drills ran side by side on a quiet host, on eight cores each:

| | load 1.5 | 3 | 6 |
|---|---|---|---|
| the prototype | about 3,650 | 2,748 (2,511 to 3,175) | 1,356 (888 to 2,051) |
| before | 5,206 (5,112 to 5,239) | 5,587 (4,560 to 5,657) | 3,014 (2,568 to 3,393) |
| **whole samples** | | **6,860** (6,383 to 6,919) | **4,428** (3,241 to 5,149) |
| and, while credit is short, machines that have had work come first; not kept | | | 4,557 (2,990 to 5,340) |
| and all machines of a large placer wait as long as a crowded one's; not kept | 5,306 (5,297 to 5,311) | 6,758 (6,546 to 6,853) | 4,489 (4,433 to 4,876) |
| and an overdraft of 3 in place of 1.5; not kept | | 6,900 (6,895 to 7,463) | 4,873 (4,290 to 5,006) |

The last three rows are within the noise of the third. Load 1.5 now gets all that its fleet asks for, so the placers can carry about load 2.
Every run but the prototype's sent 1.000 keys a grant. Those of the second row ran to their end, and took at most 4.01 reads a group.

**Load 6 still misses, with 65% of the best where 85% is the aim.** Shares of the placers' time, from `perf` on a busy host:

| | before, at load 6 | with whole samples and the longer waits, at load 5 |
|---|---|---|
| accepting, handshakes and turning away | 22% | under 3% |
| writing to machines, nearly all in the kernel | 20% | 34% |
| reading from them, with pongs | 13% | 15% |
| Go's futexes and monitor thread, with the drill's stopping of each thread | 13% | 13% |
| collection | 8% | 5% |

At load 3 the placers serve about 4,300 requests and heartbeats a second. Twice the fleet adds about 400 heartbeats, so the roofline is an estimated 90%. From 60 to 80 s load 6 had 88%.
The rest is lost on the way up, which takes 50 to 60 s there and 30 s at load 3. The uploads share the placers then, and idle machines ping until they hear that their placer is crowded.

## A restart of every placer

At an estimated millisecond each, ten thousand connections are 10 s of processor time, or 25 s at 0.4 of a core, so little may be wasted.

| | seconds to be back at 90% |
|---|---|
| as above, first row | 45 |
| second row | 40 |
| accepting yields to connected machines | **53, worse** |
| and a connection that has waited a second is closed unread | 34, 28, 33 |
| that, and a machine that is turned away waits up to 8 s and not 16; not kept | 13, 47, 39 |

Yielding left connections in the kernel's queue for longer than machines wait, so each handshake was done for a machine that had gone. Two placers held 14 and 113 machines for 40 s.
`TCP_INFO` gives a connection's age in that queue for one system call. Machines that are turned away also wait up to 16 s, where they once tried again within 2.

At `23c00a0`, loads 2, 4 and 8 had 100%, 97% and 57% of the best, by medians of four. Load 8 had 64% from 60 to 80 s, so there it is not only the way up.
It was not profiled, and its 79,000 simulated machines share eight cores with the servers, so the drill's own limit may be part of it.

A shorter drill restarts the placers at 40 s, with no shortage before. Twelve runs each, on the quiet host:

| | seconds to be back at 90% | what the store served, over the stored bytes |
|---|---|---|
| whole samples | 26 (16 to 27) | 6.3 (5.4 to 7.0) |
| and placers wait for their keepers (kept), and a machine that found three placers down pauses up to 8 s after its first rebuff (not kept) | 22 (14 to 32) | 3.7 (2.5 to 4.2) |

The longer pause halved the tries that failed, but three runs of twelve took over 30 s. The two changes were not timed apart on that host.
In most runs the rate first passes 90% within 20 s. What counts is a dip about 10 s later, which follows the peak of catching up.

On a busy host, with the wait and without the pause, handshakes were 20% of the placers' time, accepting and closing 22%, collection 11%, and loading packs 4%.
A restarted placer has no key with which to resume a session. **On a busy host the whole drill misses:** one run took 49 s with both changes, and one 52 s without the pause.
That one also took 44 s after the shortage, for a late dip, though it had been back at 90% after about 20 s.

## What the store serves

Counts of each load of a pack, by its cause:

| drill | cause | done |
|---|---|---|
| `overload-steady` | Keepers stalled for 3 s in a collection, and were taken for gone. Their new links were then closed at the door as stale, and only 35 to 45 of 56 were up. | Whole samples ended most stalls, and the door spares placers. |
| `overload-recovery` | A restarted placer took every pack for its own until it had links, which took 20 to 30 s. | It waits up to 5 s for them. In one run each, the loads after the restart fell from 119 to 58. |
| `laptops` | Not lateness. Machines that leave cause retries, and 64 ranged reads of a pack load it again: 55 loads of 112. | Nothing. That rule spends bytes to save requests. |

**Lateness still makes some reads.** A starved keeper that is slow to load a pack looks like one that withholds it, and a run had up to eight of those relieved. Some still go silent for 3 s.
`starved-placers` had its input served 1.9 to 3.1 times before these changes, and 2.15 times in one run after.

## Enrollments

Each placer lets 24 through at once, and one while it is crowded. With the ledgers on a third of a core, running jobs kept 92% of their rate while 12,000 machines enrolled. On the release they stopped.

## Rounds

A shard's entries were spaced by two rules, for idle and for busy machines, up to 50 ms. One rule replaces them: a 24th of the quickest job's task, up to 200 ms.
Spacing by the rate of requests was rejected on paper. Four machines with instant tasks wait for each round, so any rule that lengthens it with their rate settles at about 28 ms, where 2 is right.
A job with no times yet counts as taking as long as it has so far, or every job's first seconds would cost 500 marks a second.

## Slow links between servers

`TestAnyOneSlowLinkBetweenServersCostsOnlyTime` gives one link 200 ms and 1 Mbit/s for ten minutes. All 15 among three ledgers, two placers and the store passed at the first run.
Each takes about 15 s, so it tries the five of one ledger unless it is given `-every-link`.
