# The ledger alone, against PostgreSQL

*A record of what was found at the commits that it names.*

The aim is 8 times PostgreSQL's attempts a second. **With one task a request it is missed, at 5.4.** With eight it measured 8.6, from 7.1,
but only because PostgreSQL was slower than its 215,000 of that day: Capline's rate has not moved.
Release `59ac79b` gave 5.8 at one task in the same runs, and has no bid to open beside each letter.

Rates are from an idle host of 32 EPYC threads, at `638e86d`: 5 s a run, 2 million groups in the largest job, and the median of three.
Profiles and the kernel's own benchmark are from a host at a load of 50 to 170, so only their ratios count.

| thousand attempts a second, and µs of server CPU | one task a request | eight |
|---|---|---|
| PostgreSQL 18.6, with 2,048 calls in flight | 102 (98 to 107), 106 µs | 178 (175 to 203), 64 µs |
| Capline, with 8,192 | 549 (531 to 576), 24.6 µs | 1,531 (1,517 to 1,565), 10.1 µs |
| `59ac79b` | 588 (574 to 601), 22.2 µs | not run |

**Those settings are the published ones, and at one task a request they are not PostgreSQL's best.** With 8,192 in flight it makes 134,000, which is a ratio of 4.1, and with 32,768 it makes 144,000 at a median wait of 189 ms.
At eight tasks, 8,192 made it slower: 78,000 to 140,000.

## The roofline
The load runs on the same host, and costs 18.5 µs an attempt at one task a request, or 6.6 at eight: it seals, opens and decrypts as a machine does. PostgreSQL's costs under 4.
With the ledgers' 23.4 µs, all 32 threads would give **760,000 a second, which is 7.5 times**. So no scheduling reaches the aim here, and only less CPU can.
The runs use about 24 threads. What holds back the other 8 was not found.

| share of the ledgers' CPU | one task a request | eight |
|---|---|---|
| the kernel, on three replicas | 36% | 50% |
| the policy | 13% | 14% |
| opening requests | 11% | 7% |
| keys and sealing replies | 11% | 7% |
| the second count | 3% | 2% |
| system calls: the log, marks and links | 11% | 7% |

The first column was taken before the policy was rewritten. Within the kernel nothing stands out: the largest parts are misses in the cache, the map of digests and SHA-256.

## What was tried, each by itself

| change | gain | kept |
|---|---|---|
| the kernel finds the places of 16 cards or tasks first, and then reads them in a loop of their own | 7% of the CPU of `BenchmarkAttempts` (five runs side by side) | yes |
| reading 64 turns ahead and not 16, or 6 draws and not 16 | 2%, and −1% | no |
| a task's first digest in a table that the window moves through, and not in a map | a further 10% of that benchmark | no: 1.3 MB a job as it stands, and a second structure in the kernel |
| huge pages for the heap | about 7% of that benchmark, within its noise | no: Go offers no setting, and the heap's maps must be advised by hand |
| the policy reads ahead | its `Observe` falls from 0.20 of the kernel's time to 0.135 (one profile) | no: 3% of the whole |
| the second count reads ahead | from 2.0% of the whole to 1.4% (one profile) | no |
| the digests and the policy's reading together, on the idle host, with 32,768 in flight | 638,000 from 622,000, and 20.7 µs from 21.6 | no |
| 12 shards and not 6 | 552,000 from 549,000, and 1,574,000 from 1,531,000 | no |
| 8 links to each ledger and not 4 | 567,000 from 549,000 | |
| 32,768 requests in flight and not 8,192 | 598,000 from 549,000, at four times the wait | |

The three patches are in [experiments/ledger-alone](../experiments/ledger-alone).

**The wrong guess.** A shard plans, applies and observes on one goroutine at a time, which is about a third of all CPU, and six such shards came to about the rate that was seen.
So twice the shards should have given much more. They gave nothing. The load's own CPU should have been measured first, and the benchmark now prints it.

What would move the figure is fewer requests, which the second column shows, or a kernel that followers need not run in full. At the real fleet's load the kernel is a small part of a grant's cost, so the patches would hardly show there.
