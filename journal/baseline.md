# The baseline

*A record of what was found at the commits that it names.*

The tag `baseline`, commit `feb1f7698510ce1b167c5e762521bd744d944123`, is the first complete version. It has a known fault: broken machines
could make it give up a sound task ([shard-time-and-hands.md](shard-time-and-hands.md)). Neither drill below has broken machines.

## What it rested on
The starting design's trials set the bar and chose the parts.

- PostgreSQL behind a batching front end cost 44 to 90 µs an attempt, and a toy charge in memory 1.4 µs a replica. So budgets live in memory,
  with [one writer](one-writer.md) for each job, and [many requests share a log entry](gate.md).
- etcd's Raft library committed 7,800 entries a second with fsync, which is ample for batches. It runs on [our own log](log-storage.md),
  under a [rule for restarts](recovery-rule.md).
- A round trip cost 16 µs on bare frames and 38 on a gRPC stream, so [machines use frames](machine-connections.md).
- Deriving and wrapping a key cost 0.8 µs, and an HPKE seal 93, so no grant needs a public-key operation.
- A ranged read from an S3 store cost 300 µs, so [placers cache whole packs](ciphertext-delivery.md).
- In a model, dealing only up to half the cap cost 3% in time, and dropping late results left tight jobs stuck. So the working limit is half the cap,
  and late results count ([enough-owners.md](enough-owners.md), [placement.md](placement.md)).

## Method
An otherwise idle 32-core AMD EPYC virtual machine ran three ledgers, six placers and the fleet of about 40,000 machines. The two commits took turns, three
times each, with no warm-up. Every run is listed, in order. All passed, with 4.00 reads a group.

    go build -o capline ./cmd/capline
    ./capline drill DRILL.json --out DIR

## `capacity`: the servers are the limit
Fifty jobs and 4.18 million grants. Tasks take no time, so there is no ideal time.

| | baseline | `946eeec` |
|---|---|---|
| seconds | 13.4, 10.8, 9.5 | 7.3, 7.0, 6.4 |
| thousand grants a second | 312, 389, 439 | 570, 598, 654 |
| server CPU a grant, µs | 45.3, 37.0, 33.4 | 23.1, 21.7, 20.7 |
| of that, at ledgers | 16.1, 12.5, 11.6 | 10.0, 9.5, 8.9 |
| and at placers | 29.1, 24.4, 21.8 | 13.0, 12.2, 11.8 |
| million requests | 1.46, 1.45, 1.39 | 0.44, 0.43, 0.45 |
| median wait for a grant, ms | 314, 269, 232 | 431, 359, 384 |
| p99 wait, ms | 1,356, 1,190, 1,069 | 2,496, 2,239, 2,103 |
| the median small job, s | 8.2, 6.6, 5.5 | 6.8, 6.3, 5.7 |
| longest stall, s | 0.43, 0.62, 0.40 | 0.50, 0.52, 0.45 |
| peak memory of a ledger, MiB | 655, 671, 633 | 747, 686, 718 |
| of a placer, with the packs that it maps | 1,437, 1,508, 1,509 | 1,327, 1,322, 1,327 |

By the medians the drill takes 35% less time and 41% less server CPU; [speed.md](speed.md) says why. Waits got worse, the p99 by 1.9 times, and a ledger
holds 10% more memory. Small jobs gained nothing beyond the noise. Both commits sped up from run to run as the host under the virtual machine
grew quieter, but their ranges of time do not overlap.

## `brackwater-one`: the volunteers are the limit
One job of 600,000 groups. Every run made 1,218,750 grants, and the largest exposure was 1,500 groups, half the cap.

| | baseline | `cfee639` |
|---|---|---|
| seconds, against an ideal of 146.4 | 172.6, 172.9, 172.0 | 172.5, 172.5, 171.7 |
| server CPU a grant, µs | 764, 701, 706 | 601, 572, 607 |
| of that, at ledgers | 294, 277, 278 | 241, 226, 243 |
| and at placers | 470, 424, 429 | 360, 346, 363 |
| median wait for a grant, ms | 3.9, 3.1, 3.2 | 4.6, 4.5, 4.7 |
| p99 wait, ms | 360, 274, 229 | 296, 241, 296 |
| longest stall, s | 0.10, 0.10, 0.11 | 0.11, 0.10, 0.11 |
| peak memory of a ledger, MiB | 465, 467, 455 | 510, 462, 451 |
| of a placer, with the packs that it maps | 896, 900, 916 | 834, 823, 832 |

The time is unchanged, at 1.18 times the ideal. Server CPU fell by 15%, and the median wait rose by 1.5 ms. A grant costs about 28 times what it does in
`capacity`: at 7,000 a second each has a request of its own, and the cost of keeping 40,000 machines connected is spread over few grants.

## Later
The same alternation at `6bdb809`, after the placer's processors were sized by use ([speed.md](speed.md)), gave 17.0, 16.4 and 16.1 µs a grant on `capacity`
against the baseline's 40.2, 35.1 and 35.8. The p99 wait stayed twice the baseline's.
