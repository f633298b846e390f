# The gate: from forwarded requests to entries, and from entries to keys

*Partly replaced by [policy.md](policy.md).*

## The problem
Every key needs a committed entry first. Batched PostgreSQL does 123,000 one-task attempts a second at 90 µs each, and
276,000 at eight tasks a request. The ledger has to do four times that on a quarter of the CPU, while it also opens
each request, checks its input's stamp, derives keys and seals a reply. And a lone request must not wait for company.

## The design
A shard's apply goroutine is its only serial step, so all cryptography happens around it. A link's own goroutine opens
and checks what one read brought, and locks each shard once for all of it. One goroutine for each committed entry derives
the keys and seals. Nothing is allocated or scheduled for one request. We had planned a pool of workers behind each link
and did not build it: opening, checking and staging came to 10% of the ledgers' CPU at saturation, and sealing to 10%.
Applying took 54%, most of it in the deck's and the attempts' tables.

## Figures
Three ledger processes with TLS and fsync, 50 jobs of Zipf sizes with 8 million groups in all, 40,000 machines,
100-byte results, and the load generator on the same 32 cores. CPU is summed over the three replicas. **The host was
heavily loaded by other work throughout** (load average 100 to 390), which explains the spread in rate. The benchmark was
`BenchmarkLedgerAlone` at commit e452141; `experiments/ledger-alone` has since taken its place.

| tasks a request | thousand attempts a second, every run in order | CPU µs an attempt |
|---|---|---|
| 1 | 479, 307 (profiled), 701, 1,376, 1,707 | 12.5, 11.5, 10.3, 8.8, 7.7 |
| 8 | 821, 2,187, 1,461, 1,770 | 7.0, 5.6, 5.7, 5.7 |

## How far apart entries should be
At saturation batches fill by themselves. Below it, the cost is the entry and not the request: a write, an fsync and
several wake-ups on each of three replicas. So the gate leaves a least time between a shard's entries, and proposes at once
if that has passed. One run each, at one task a request over six shards, load average 150 to 200:

| spacing | at 8,000 requests/s: µs each, p50, p99 | at 100,000 requests/s: µs each, p50, p99 |
|---|---|---|
| none (four entries in flight) | 408, 2.1 ms, 11.2 ms | 35.0, 3.1 ms, 13.6 ms |
| **2 ms** | 316, 3.3 ms, 9.4 ms | 34.6, 3.9 ms, 11.7 ms |
| 5 ms | 224, 6.5 ms, 14.0 ms | 27.2, 8.0 ms, 47.2 ms |

We expected 2 ms to save far more than it did. Six shards still make up to 3,000 entries a second, and at 100,000 requests a second
the load generator already sent in bursts about a millisecond apart. Five milliseconds saves a fifth to a third of the CPU,
but doubles the median wait, and its one run broke the 25 ms goal at p99. We kept 2 ms, since CPU is not short at the rates at
which spacing matters. Later it came to follow the length of the hands: see `speed.md`.

Pacing by time was chosen over "one entry in flight", which needs no constant, because that rule gives a shard one entry for
each round trip, and with 80 ms between nodes adds half a round trip to every request. That was reasoned, not measured.

## The garbage collector
A ledger's heap is mostly tables without pointers. Go's default lets it double between collections. The ledger instead
allows a quarter, or 256 MiB if that is more. Alternating runs at eight tasks a request:

| | resident MiB a node at the end | CPU µs an attempt |
|---|---|---|
| `GOGC=100` | 1,948, 1,949 | 5.2, 5.2 |
| **paced** | 1,157, 1,176 | 5.6, 5.7 |

That is 40% less memory for 9% more CPU. A fixed memory limit was rejected: past it Go collects without pause,
and a ledger that outgrew the guess would slow to a crawl.

## Overload
A shard queues at most 32 batches, about 130,000 requests, and answers the rest with "retry". Calls could have
shared that limit. But a shard that has not applied news from the directory for 10 s stops granting, and a
merge is acknowledged only once it applies, so a flood could have held up both. Calls have room of their own.

## Junk reports
A report on a combine has no stamp to check, so an enrolled machine could send 64 of them, 4 KiB each, with every request. The shard
ignored them, but only after every replica had written them. In `TestJunkReportsFillNoLogAndCostNoResultWhileLeadersDie`, 120 such
requests left 31.6 MB on each ledger's disk. They now leave 11 KB. The fix had to come before the log, since a released log must replay unchanged.

| option | verdict |
|---|---|
| a rate limit in bytes | an honest hand is as large as the junk, and one invitation enrolls 100,000 machines that each get the rate |
| look up every request's hand in the shard | the link would wait for the apply goroutine, the one serial step |
| a copy of every hand in the gate | a deposed leader's copy is stale, and a report wrongly dropped under a new number disowns its task |
| **a pass for each hand dealt, and an exact check for the rest** | a wrong or missing pass costs one more entry, never a report |

Only the last was built. A pass is one word: the hand's number and size. It admits one request under the next number, which closes
the hand whatever it holds. Issuing and using one takes 16 ns over 400,000 machines (`BenchmarkPass`, three runs, 15.4 to 15.8, busy host), off the apply
goroutine, against about 8 µs for a request. A request with no pass waits beside the next entry, and is cut down to the open hand as
of that entry. Because the entry commits after the request came, the check cannot be stale. A new leader fills in passes from its state.

Two things that the first sketch missed. Giving a pass with every reply lets a machine earn one by asking for its hand again, so only
a new number earns one. And many copies of one request would all be checked before the first closed the hand, so a machine has one request in the check at a time.

What is left: a machine can send a wrong result of full size for each task that it is dealt, and a few hundred bytes of
failures with any request, at the placer's limit of frames.
