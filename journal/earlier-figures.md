# Figures of earlier commits

*A record of what was found at the commits that it names.*

[Performance](../docs/performance.md) has today's figures. These are older, or of lesser operations. Still older ones are in [past-runs.md](past-runs.md).

Unless a section says otherwise, the figures are from one 32-core AMD EPYC virtual machine with 128 GiB, Linux and Go 1.26, which ran the
servers and the simulated fleet together. Settings are the defaults, with real fsync and TLS and one connection for each machine.
CPU costs on this host drift by up to 1.5 times from hour to hour. A figure is from one run, unless several are given.

A drill's figures come from `capline drill drills/NAME.json --out DIR`, which also [checks every promise](../docs/testing.md#drills). Unless another commit is named, figures are of `7781b03`, and *the release* that they are compared with is the one before it, `59ac79b`. Figures in bold miss their aims.

## Long tasks and small jobs

A drill's *online floor* counts only the time for which its machines are there. These ran on an idle host, and every promise held.

| drill | commit | figure | measured | aim |
|---|---|---|---|---|
| `real-work`, with its faults | `3fbe0c89` | time over the online floor of 329 s | 1.19, 1.13, 1.17 | 1.3 |
| | | a large job's reads a group, at most | 4.27, 4.21, 4.26 | 4.3 |
| | | a small job's | 4.86, 4.87, 4.85 | |
| | | the slowest small job, s | 73, 70, 56 | 90 |
| | | server CPU a grant, µs | **214, 205, 201** | 150 |
| `two-thousand-jobs` | `efd5b7d8` | seconds until the last results | 38.0, 39.0, 39.0 | 40 |
| | | the ledgers' CPU a job, ms | **174, 183, 177** | 60 |
| `among-many-owners`, where the host had some waits for a processor | `154c8ec2` | the ledgers' CPU a job, ms | **178, 164, 182** | 90 |
| `large-results` | `c0d6a753` | time over the floor of 61 s | 1.47, 1.31, 1.38 | 1.5 |
| | | a ledger's peak memory, MiB | 752 | 2,048 |

The journal has [what bounds a small job's cost](cost-of-a-small-job.md), and [runs of the other fleets](last-groups.md#on-real-processes) from a busy host.

## Against `525c1981`

One job of ten million one-document groups on 60,000 machines, by `scripts/one-job "$(which capline)" DIR`, in turn with the release. By the medians it takes **0.57** of the release's time, where the aim is 0.5.
Other tenants slowed the first run at `fbd4a7c3` much, and the third a little. [The journal](ten-million.md) has the roofline.

| seconds | `fbd4a7c3`, in six slices | `525c1981` |
|---|---|---|
| until the job opens | 50, 36, 41 | 54, 48, 48 |
| dealing | 65, 47, 49 | 80, 70, 75 |
| `results` | 34, 23, 35 | 73, 58, 59 |
| `audit` | 12, 8.6, 10 | 56, 53, 55 |
| from `submit` to a verified audit | **160, 115, 135** | 263, 228, 237 |
| the ledgers' CPU | 554, 454, 484 | 347, 290, 309 |
| `submit`'s CPU | 749, 600, 646 | 445, 420, 440 |

These drills ran in turn with the release. **They miss the aim of costing the servers no more.** Other tenants slowed the first run at `55163d77`, and the release's second.

| drill | figure | `55163d77` | `525c1981` |
|---|---|---|---|
| `capacity` | seconds | 32.1, 15.7, 16.7 | 15.7, 18.1, 14.8 |
| | the ledgers' CPU a grant, µs | **39.0, 32.9, 33.6** | 24.4, 26.7, 23.6 |
| | the placers' | **14.9, 12.7, 13.2** | 11.9, 13.2, 11.8 |
| `two-thousand-jobs` | seconds | 50.4, 45.7, 44.7 | 38.9, 45.5, 40.2 |
| | the ledgers' CPU a grant, µs | **104, 97, 95** | 71, 81, 75 |
| | the placers' | 18.5, 17.3, 17.2 | 19.0, 19.1, 19.8 |

## Against `73d01d6`

The two commits ran in turn on an idle host.

| drill | figure | measured | `73d01d6` |
|---|---|---|---|
| `capacity`, at `ed47ec63` | seconds | 11.8, 10.5, 9.9, 9.8, 10.5 | 13.5, 10.6, 10.2, 9.3, 9.7 |
| | the servers' CPU, s | 125, 114, 112, 110, 116 | 148, 118, 120, 105, 110 |

`capacity` differs by less than its runs do, and other tenants slowed the release's first. The drill now also [uploads 400 MB of lists](cost-of-waking.md#capacity-still-costs-more-because-of-its-lists).

## The real fleet

`real-fleet` is fifty jobs of 60,000 groups, with tasks of 1 to 15 s, on 40,000 machines of 22,000 owners, with their cores and home links.
The *floor*, 188.7 s, is the time that those cores need if no owner passes its limit.
`dce0a3de` and release `c84e5ac0` ran in turn on an idle host. The drill passed every time at `dce0a3de`, and failed once at the release, for its reads alone.

| figure | `dce0a3de` | `c84e5ac0` | aim |
|---|---|---|---|
| seconds | 225, 225, 226 | 221, 225, 222 | |
| time over the floor | **1.194, 1.195, 1.199** | **1.172, 1.195, 1.179** | 1.15 |
| reads a group, at most | 4.015, 4.011, 4.014 | **4.032**, 4.014, 4.018 | 4.02 |
| the servers' CPU, s | 400, 371, 397 | 400, 355, 349 | |
| a ledger's peak memory, MiB | 1,064, 1,062, 1,047 | 1,025, 1,047, 1,060 | |
| a placer's, without its packs | 171, 198, 198 | 212, 194, 217 | |

What is left over the floor is [the jobs' ends](job-endings.md): a last long task, and then its combine. At `5e184c4` those had **1.8 times** the steady rate of requests, where the aim is 1.5,
and a busy shard wrote to the store 5.0 times a second with a quarter of the fleet, which is the aim. These ran at `23c00a0` on a busy host:

| drill | time over the floor | reads a group | what the store served, over the stored bytes |
|---|---|---|---|
| `real-fleet-faults`: a tenth paused for 90 s, a ledger and a placer killed, a merge | 1.23 | 4.007 | |
| `real-bytes`: 6.4 GB of mail | 1.14 | 4.003 | 1.01 |
| `mixed-bytes`, on four cores | | 4.009 | 1.02; the aim is 1.15 |

[Functions](../docs/functions.md) has what a module costs, and [the journal](compression.md#filling-1-gbits-from-four-cores) how fast `submit` uploads.

## Overload

Eight placers share 0.4 of a core. `scripts/overload drills/overload-steady.json OUT 2 4 8 --run capline` scales the fleet. Load 2 asks for 7,000 groups a second, and load 8 for four times that.
These are groups a second in three runs, each with the three loads side by side on 8, 8 and 16 cores of an idle host, and cut off after the shortage.
The two commits ran in turn, and other tenants slowed the host during each one's first run. **The aim, 90% of the best rate, is missed.** An earlier build once [stalled for 25 s](stints.md#on-a-quiet-host), for no known cause.

| | load 2 | load 4 | load 8 | load 8 over that run's best |
|---|---|---|---|---|
| `67226a48` | 3,465, 7,141, 6,939 | 1,882, 9,036, 11,121 | 1,309, 7,287, 7,685 | **38, 81, 69%** |
| `73d01d6` | 1,461, 6,316, 6,806 | 1,177, 5,725, 5,830 | 370, 1,980, 2,444 | 25, 31, 36% |

These are of `23c00a0`, unless they name another commit:

| drill | figure | measured | aim |
|---|---|---|---|
| `overload-recovery`, at half of what the placers can carry | seconds to be back at 90% after a shortage of 15 s | 15, 15, 16, 15 | 30 |
| | after a restart of every placer | 15, 29, 20, 19 | 30 |
| the same on a busy host | both | **44** and **52** | 30 |
| `overload-enrolling`, before `dc8972c` | running jobs' rate while 12,000 machines enroll | 92%, 94% | 80% |
| `starved-placers`, at `99dfb01` | seconds | 138, 127, 129 | 150 |

## Commits

Median ms for a commit, in three runs each, in turn with `525c1981` on a busy host. [The journal](log-in-the-store.md) has the method.

| store | `525c1981` | with the log in the store | and a witness |
|---|---|---|---|
| a bucket that answers in 20 ms, and 1 MB of log a second | 33 | 34 to 37 | 55 to 59 |
| a folder | 1.0 | 2.1 to 4.0 | 2.4 to 6.4 |

Under load on SeaweedFS, with a witness in a folder, `either-copy-lost` stalled for 4.6 and 4.7 s in two runs, and lost no job.

## The ledger alone, against PostgreSQL

An attempt is a charged grant and a stored 100-byte result, on three replicas. PostgreSQL 18.6 is batched by a front end.
Capline is at commit `638e86d`. The two ran in turn on an idle host of 32 EPYC threads.

| tasks a request | store | thousand attempts a second | server CPU an attempt, µs |
|---|---|---|---|
| 1 | PostgreSQL | 98, 102, 107 | 112, 106, 100 |
| | Capline | 531, 549, 576 | 25.2, 24.6, 23.1 |
| 8 | PostgreSQL | 175, 178, 203 | 66, 64, 57 |
| | Capline | 1,565, 1,517, 1,531 | 9.9, 10.1, 10.1 |

By the medians that is **5.4 and 8.6 times** PostgreSQL's attempts, on 23% and 16% of its CPU. The first [misses the aim of 8](ledger-alone.md), and is 4.1 if PostgreSQL
has as many calls in flight as Capline. The second is 7.1 against PostgreSQL's best day. Capline's jobs are larger (2 million groups against 600,000 for the first), so that its decks last the run.

```sh
experiments/peers/run.sh POSTGRES_BIN postgres '-lanes 8 -clients 2048 -runs 1 -duration 5s'
go run -C experiments/ledger-alone . -capline "$(which capline)" -groups 2000000 -duration 5s -k 1    # and -k 8
```

## Servers as the limit

These drills' tasks take no time. Each pair of figures was taken in turn on an idle host: `capacity-mix` at `23c00a0`, and the rest at `b163a0a`. [The journal](server-cpu.md) has the roofline.

| drill | figure | measured | release | aim |
|---|---|---|---|---|
| `capacity-mix`: 36 jobs, documents of up to 1 KB | server CPU a grant, µs | **43.5, 36.6, 33.0** | 32.2, 35.4, 32.4 | 27 |
| `capacity`: 50 uneven jobs, 40,000 machines | the same | 29.3, 30.7 | 34.7, 29.2 | |
| | seconds | 11.3, 12.2 | 14.3, 11.5 | |
| `brackwater-fifty`: 30 million groups | seconds | 129 | | 150 |
| | a ledger's peak memory, MiB | 3,768 | | 4,096 |
| | a placer's for each machine, its cache aside, KiB | 29 | | 48 |

## Other fleets

These ran at `23c00a0` on a busy host, but for the two that name a commit. For `churn`, `pause-storm` and `leader-dies` the second figure is from `77d029c`, while other drills and tests saturated the host.

| drill | figure | measured | release | aim |
|---|---|---|---|---|
| `brackwater-tenth`: 50 jobs on machines of one core | seconds, where the floor is 199 | 212 | | |
| `small-beside-large` | the slowest of six small jobs, s | 5.4 | | 10 |
| `churn`: 200 small jobs, machines away half of the time | seconds | 34.3, 39.6 | 31.6 | 40 |
| `pause-storm`: 2.5% spare budget, two pauses of 90 s | seconds | 143, 179 | 142 | to finish |
| `everyone-slips`: a twentieth of all tasks are kept, at `d7bd669` | seconds | 38, 30 | 20 | to finish |
| `laptops`, at about `b163a0a` | seconds, and reads a group | 78, 4.16 | 76, 4.17 | |
| `leader-dies` | longest stall, s | 0.46, **0.79** | | 0.5 |

## Models

In its best two rounds ONNX Runtime took 1.37 and 1.38 times as long as Capline for MiniLM, and up to 1.80, where the aim was 1.25. For SmolLM2 it took 1.78 to 1.95 times. On AVX2 the core's limits are 32 and 627 ms.

Five label [fields](../docs/models.md#fields) take 1.21 times as long as one at the median, and 1.07 to 1.37 in twelve runs on a busy host: `capline try` with SmolLM2-135M on 24 mails of 1,000 tokens, on four cores. A file from an earlier converter, whose attention is in floats, takes 1.2 to 1.4.
By `scripts/compare-generation`, a text field's tokens are all PyTorch's greedy ones with 16 bits, on 20 mails. With 8 bits 97% are, and PyTorch puts the others at most 0.6 behind in its logits.

## Large results

Three million embeddings of 384 numbers, in groups of 50, are 14 GB as text. Each figure is one run to a pipe, on three to five cores of a busy host, of the commands in `SUBMIT='--docs-per-group 50' scripts/read-embeddings 3000000 DIR`.

| `capline results` | seconds | MB/s | MiB |
|---|---|---|---|
| as JSON Lines, CSV and DAT | 28, 26, 26 | 501, 534, 541 | 333, 340, 347 |
| with `--since start` | 16 | 897 | 425 |

CSV and DAT were timed with a faster printer of vectors. By `BenchmarkRows`, today's takes up to a sixth more processor time for the command.

## Reading an input

Seconds for `capline plan FILE --owners 5000`, as the median of three on 32 cores with a load of 70 to 150, where runs differ by up to three times. Processor seconds are in brackets.
Polars reads the file and counts its distinct IDs and texts, in 1.2 to 2.2 GiB.

| | JSON Lines | CSV | Parquet | memory |
|---|---|---|---|---|
| a million documents of 1 KB | 1.5 (5.4) | 1.6 (4.7) | 4.3 (14) | 125 MiB |
| the same in Polars | 1.9 (3.7) | 2.2 (3.8) | 1.3 (3.8) | |
| ten million of 70 bytes | 17 (32) | 8.9 (32) | 14 (46) | 1 GiB |
| the same in Polars | 5.6 (10) | 4.7 (7.4) | 4.4 (7.1) | |

On the ten million, in groups of 50, `submit` takes 49 s and `results` 7 to 12 s. On 1,000 documents each takes under half a second.

## Other operations

These are release `84cb0bb`'s, and have not been repeated. Around one job on 40,000 machines, from `go test ./internal/lab/drill/stage -run '^$' -bench AroundAJob -benchtime 1x`:

| | 600,000 groups | 6 million | growth of the median |
|---|---|---|---|
| seal, upload and submit, s | 1.0, 0.9, 1.1 | 7.2, 8.3, 8.2 | 7.8 |
| the slowest of five merges, ms | 32, 107, 87 | 46, 51, 40 | 0.5 |
| the longest pause in dealing during them, ms | 9, 18, 5 | 33, 35, 21 | 3.7 |
| the longest pause with no event, ms | 10, 12, 12 | 18, 34, 21 | 1.8 |
| restart the leading ledger, s | 0.38, 0.43, 0.45 | 1.6, 1.9, 1.6 | 3.8 |
| download and open every result, s | 0.76, 0.83, 0.69 | 5.2, 6.6, 5.5 | 7.3 |
| audit, s | 1.2, 1.2, 1.3 | 9.0, 10.4, 9.8 | 7.9 |
| the console's job page, ms | 86, 93, 86 | 60, 73, 69 | 0.8 |

Opening a job holds up the other jobs on its shard, for about 0.1 s a million groups.

At `21d6f5e4` a million machines enroll at 10,632, 11,251 and 11,156 a second, on an idle host that also plays them. Each has a connection of its own, and costs the ledgers 0.6 ms of processor time and the placers 0.7: `go test ./internal/ledger/control -run '^$' -bench Enrolling/folder -benchtime 1000000x`.

## Many machines

These ran on rented virtual machines, with 12 ledgers of five replicas and 32 placers, all of four cores, and SeaweedFS as the store. Traffic went through tunnels on the hosts' own cores,
so it was dearer than on a real network. [Drills](../drills/README.md#scripts-for-a-whole-run) has the scripts, and [the journal](many-machines.md) what each role's processors did.
Each run had fifty jobs of 600,000 groups, and every promise held.

| | `many-hosts-real-storm` | `many-hosts-real-tenfold` | `many-hosts-real-tenfold-pause` |
|---|---|---|---|
| commit | `59ac79b` | `9a31be0` | `10b6233` |
| hosts | 1,000 | 89 | 89 |
| machines, owners | 41,689, 22,000 | 403,764, 220,000 | the same |
| their distance, ms | 30, 80 and 150 | 80 | 80 |
| faults | a tenth paused for 90 s, two merges, power cuts of a ledger and a placer, a site cut off | none | a tenth paused for 90 s, a placer's power cut, a ledger stopped in bursts |
| seconds, and the floor | 532, 470 | 229, 188 | 250, 188 |
| time over the floor | 1.13 | 1.22; the aim is 1.3 | 1.33, or 1.02 times a clean run at `decdfdc` |
| steady grants a second | 126,000 | 316,000 | |
| reads a group, at most | 4.001 | within the drill's 4.1; 4.010 at `decdfdc` | 4.009 |
| longest stall, s | 2.4 | 4.6 | 6.7 |

`cluster status` named the slow ledger, and its two shards changed leader in 0.34 and 0.98 s. Enrolling 403,764 machines takes under two minutes.
At `decdfdc` the jobs' ends had **3.4 times** the steady rate of requests, where the aim is 1.5.
With that fleet idle, and it and all its servers on one host at `23c00a0`, the placers used **2.1 cores**, where the aim is 2 and the release used 8 to 10 on separate hosts.

**A quarter of a million machines met the aims for time in one run of three: the first was stopped. Half a million did not, and a million have not run on today's code.** Every promise held in these runs.
Each had three zones, a power cut of every ledger and placer for about 16 s, and then the loss of a zone. All but the last had the stored log and a witness. Such hosts can differ twofold, and lose up to half of their processors to other guests.

| | a quarter | a quarter again | a half | the whole, before slices |
|---|---|---|---|---|
| commit, with the changes that the journal names | `3d5c7dc4` | `354fb2ce` | `72f776e3` | `7468b5df` |
| hosts, and ledgers of 8 cores | 68, 9 | 68, 9 | 107, 9 | 190, 12 |
| machines, jobs | 244,730, 802 | 244,730, 802 | 487,646, 1,554 | 974,837, 3,050 |
| keys a second with a zone gone | 68,000 | 78,000 | 148,000 | about 300,000 |
| seconds, and the online floor | 393, 288 | 375, 288 | 453, 272 | 552, 249 |
| time over the floor; the aim is 1.35 | **1.36** | 1.30 | **1.66** | **2.21** |
| small jobs that passed their 90 s; the aim is under 1% | **46** of 752 | 1 of 752 | **829** of 1,504 | **2,964** of 3,000 |

The drill seals, and makes each job's list and imprint, before its clock starts. With the imprint on the clock, as in the stopped run, no job opened for 20 s, and the best quarter would probably have missed too.
One slow host made most of the first run's late jobs. At the half, the store's one filer seems to have slowed every commit for 90 s.
[The journal](million-on-many-hosts.md) has the causes, and three runs that did not finish.

With one core a ledger and three replicas, `many-hosts-12-ledgers-stream` dealt 552,000 grants a second and `many-hosts-3-ledgers-stream` 166,000, at `b9aeb55`.
That is **83%** of linear, where the aim is 85%, and 89% [in the steady middle](many-machines.md#scaling-out).

## Verifying an audit offline

By `go test ./internal/customer/audit -run '^$' -bench Verify`, 600,000 groups are 15 MB and take 1.9 s, and six million are 175 MB and take 16 s.
