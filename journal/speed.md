# Following the bottleneck

All on one 32-core AMD EPYC virtual machine that also ran the simulated fleet. The host drifts: the same fleet code cost 95 µs a
grant in one run and 145 µs twenty minutes later. So only neighbouring runs are compared. `docs/performance.md` has the final figures.

## 1. Round trips, not the ledger
The first complete version spent 39 to 48 µs of server CPU a grant on `capacity`, against a target of 22. Two thirds were at placers, and the
summary showed why: 1.45 million requests for 4.18 million grants. Hands were sized by the time that the shard measured, and under
saturation that is nearly all our own queue. They also shrank as decks emptied, to protect a tail that instant tasks do not have.

| option | verdict |
|---|---|
| size by a low quantile of measured times | not built: it misleads when tasks are uneven |
| **machines say how long they worked**, and a hand is at least 0.1 s of that | 0.45 million requests. The claim is capped by the measured time and averaged over the job, so one machine cannot move it |

The price is latency under saturation. The p99 wait on `capacity` doubled, from 1.2 to 2.2 s, since the same machines now queue larger hands.
Later steps (bulk from the first hand, 64 tasks instead of 48, four combines a hand) cut requests by a further 15% and CPU by nothing that we could measure.

## 2. A default that nobody meant
`brackwater-fifty` then cost 30 to 36 µs a grant at placers, three times `capacity`'s figure. No profile was needed: each placer had mapped exactly
2 GiB of an 8 GB input. `init` wrote the S3 cache's default into every config, which overrode the folder store's. With that fixed it was 5.6 µs, and the run went from 109–126 s to 82 s.

## 3. Waking threads
With one task a request a placer spent 84 µs a grant, a third of it in `futex` and the scheduler's spinning: with 32 processors to
spare, Go wakes a thread for every few microseconds of work.

| processors | placer µs a grant | the fleet's, as a gauge of the host |
|---|---|---|
| 32 | 84 | 99 |
| 4 | 62 | 100 |
| grown when goroutines wait over 4 ms | 54 | 95 |
| **grown when over 80% busy** | 73, 75 | 144, 149 |

Growing by scheduling delay was the first idea and the wrong one. Delay also rises when the host is crowded, and more threads then only add contention:
`capacity` cost 24 µs that way, and 19 to 20 µs by use. Against the fleet's gauge the last row is the best of the four.

## What is left at one task a request
Half of a placer's time is now one `read` and one `write` a cycle, and on loopback the write includes the receiver's side of TCP. The rest is
cache misses on 15,000 connections' TLS state. The ledgers take about a quarter of the total. A lighter framing is already in
(`machine-connections.md`). What remains untried is batching the system calls, with io_uring or an event loop under `crypto/tls`.

## Memory at a placer
In `brackwater-fifty` a placer peaked at 948 MiB for 5,120 machines. Its live heap was 120 MB; the rest was 256 MiB of upload buffers, and the collector
doubling both. Uploads now get 73 MiB and the collector 35%.

## The ledger against PostgreSQL
`experiments/ledger-alone` gives real ledger processes the workload of `experiments/peers`. The comparison favours PostgreSQL in that it has no TLS, keys or
transcript, and favours Capline in that one request both reports and asks, where PostgreSQL takes two calls. That is the design, so it stays.
The ledger met both targets at its first quiet run, and was not tuned for them beyond `gate.md` and the prefetching in `shard-time-and-hands.md`.
