# Dealing at the pace of delivery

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

## Enrollments

Each placer lets 24 through at once, and one while it is crowded. With the ledgers on a third of a core, running jobs kept 92% of their rate while 12,000 machines enrolled. On the release they stopped.

## Rounds

A shard's entries were spaced by two rules, for idle and for busy machines, up to 50 ms. One rule replaces them: a 24th of the quickest job's task, up to 200 ms.
Spacing by the rate of requests was rejected on paper. Four machines with instant tasks wait for each round, so any rule that lengthens it with their rate settles at about 28 ms, where 2 is right.
A job with no times yet counts as taking as long as it has so far, or every job's first seconds would cost 500 marks a second.
