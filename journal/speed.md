# Following the bottleneck

*A record of what was found at the commits that it names.*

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

## 4. A goroutine for each connection
One task a request still cost 79 to 87 µs a grant, against a target of 70. `perf`, which sees the kernel too, put 9% of a placer in Go's scheduler,
8% in its monitor thread, and 30% in reading, with a second `read` each cycle that found nothing. The monitor is woken by an ordinary
system call after an idle spell, and then looks in every 20 µs.

Package `poll` takes machines' sockets away from the scheduler. It goes round those that have bytes at most every 2 ms, under the same `crypto/tls`, and
makes calls that cannot block without announcing them. The 2 ms replaced the pause between writes to a ledger. An idle connection has no stack and no buffer.

To escape the host's drift, each placer **of one run** was a different build, and CPU was taken over 8 s of steady work. One figure for each placer, from two runs at one task a request and one of `brackwater-one`:

| placer | µs a grant, one task a request | private MiB for 15,600 machines | µs a grant, `brackwater-one` |
|---|---|---|---|
| a goroutine each (first release) | 55.8, 55.0, 57.9 | 273 to 281 | 322, 328 |
| rounds, on two processors or more | 40.5 to 43.4 (seven) | 144 to 189 | 180, 179 |
| **rounds, on one processor** | 35.6, 37.7; and 62.3, 52.1 | 128 to 175 | 142, 138 |
| rounds, with huge pages forced on the heap | 37.8; on one processor 34.4 | 263; 189 | |

The two high figures were the same placer's in both runs, and we did not find why. The governor may now go down to one processor.
Under it, all eight placers cost 39 to 42 µs in two later runs, so one processor is a gain mainly at light load. Huge pages buy a tenth of the CPU with half as much
memory again, and are left to the operator's kernel. The goroutine design stays in `poll`, for systems without epoll.

Not built: io_uring, since entering the kernel is under 2% of the profile and the rest of a `send` is TCP, which it would still run. Nor a library's event loop
(gnet, netpoll), which would own the listener that HTTP shares. Agents could delay their ACKs, which loopback charges to the placer, but that only moves the cost to the fleet.

**A mistake that `capacity` caught.** A round corks the links, so that its requests leave in one write. At first a cork also held a writer that was awake. At saturation rounds follow
each other at once, so the writer starved: 400,000 to 580,000 grants a second against about 680,000, and a stall of 2.1 s. A cork now only withholds the wake-up.
The next four runs gave 536,000 to 688,000, against 634,000 and 724,000 for the release. The ledgers had changed too, so not all of either gap is the placer's.

## 5. The ledger's wake-ups
At light load over half of a ledger's time is the scheduler and its threads' sleeping and waking, and it is spent for each entry, not each request.

| option | gain | price |
|---|---|---|
| the placers' governor of processors | 156 to 126 µs a grant in a short `brackwater-tenth` | median wait 5.0 to 8.5 ms; one run of `capacity` a quarter slower. **Rejected** |
| huge pages, on a follower | 4.3 to 4.2 µs | not worth having |
| 5 ms between all entries | see `gate.md` | quick tasks pay for it |
| **between 2 and 8 ms: a two-hundredth of the quickest hand that the entry reports** | `brackwater-one` 205 to 147 µs; one task a request 20.8 to 19.2 | a short `brackwater-tenth` did not move: median 4.5 and 4.7 ms |

Taking the quickest hand means that no machine can slow others by claiming to be slow.

## What is left at one task a request
The whole drill then gave 111,600 grants a second at 65.9 µs: 44.3 at placers and 21.7 at ledgers, with the fleet's gauge at 128. A placer peaks at 273 MiB, or 18 KiB a machine.
Two fifths of its time is the one `send`, which on loopback includes the receiver's side of TCP. The rest is flat: the first touch of each of a connection's
thirty or so structures, in the kernel, in `crypto/tls` and in ours, costs about 1% apiece.

In one last pair with the release, `capacity` cost 16.3 µs a grant in both, and `real-sizes` gave 1,425 MB/s against 1,361, but with a p99 wait of 1.7 s against 0.5,
which we did not trace. The whole of `brackwater-tenth` had a p99 wait of 15 ms, and cost 210 µs a grant against 260.

## Memory at a placer
In `brackwater-fifty` a placer peaked at 948 MiB for 5,120 machines. Its live heap was 120 MB; the rest was 256 MiB of upload buffers, and the collector
doubling both. With 73 MiB for uploads and 35% for the collector it was 244 MiB, or 49 KiB a machine. Reading in rounds, and at most eight usual packs at once, made it 169 MiB.

## The ledger against PostgreSQL
`experiments/ledger-alone` gives real ledger processes the workload of `experiments/peers`. The comparison favours PostgreSQL in that it has no TLS, keys or
transcript, and favours Capline in that one request both reports and asks, where PostgreSQL takes two calls. That is the design, so it stays.
The ledger met both targets at its first quiet run, and was not tuned for them beyond `gate.md` and the prefetching in `shard-time-and-hands.md`.

## How far the figures drift
Two sets of three runs, a day apart, each alternating with `baseline` on an idle host. `brackwater-fifty` took 55 s and then 70 s, and the unchanged `baseline` 138 s and then 192 s.
`capacity` cost 16.4 and then 18.9 µs a grant, against 35.0 and 43.9. One task a request cost 69.2 and 70.1 µs on one host, a miss, and 67 to 68 on another.
