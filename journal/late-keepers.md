# A late keeper is waited for, and loans go in rounds

*This still holds.*

## The problem
Placers that were short of processor time made more work for themselves in four ways:

| when | the placer |
|---|---|
| a loan took 1 s | read a whole pack as a probe, every second |
| a loan took 3 s | read that keeper's records by range, for up to 160 s. A ranged read costs the store about 300 µs |
| a ping took 2 s | dropped the keeper, and its packs were loaded again by others |
| its own queue was full, or a wait in it ran out | told the machine that its input was missing, and counted that as the store's refusal |

The [earlier rule](shared-caches.md#a-late-keeper-four-tries) asked whose fault lateness was: the keeper's or the store's. It had no answer for "both placers are busy".
Now that [dealing follows delivery](../docs/architecture.md#bids-and-flow-control), waiting is enough, and the only question is whether the keeper will ever lend.

## Options
| rule | verdict |
|---|---|
| replace only a keeper that is silent | Not enough. One whose own store hangs answers pings for ever, and so can a dishonest one. |
| also one that has lent nothing for 10 s | Not built. With a slow store every keeper looks like that, and all placers would load all packs. |
| a keeper steps down when its loads stall | Not built. It trusts the keeper, and if the store hangs for all, they all step down. |
| **also one that passes a loan over while this placer can read the pack** | Built. |

A keeper that is behind answers in order, pings included. One that waits for its store, or withholds, answers later questions first. So a backlog of any length starts no probe.
The probe that follows is the old one, but for one keeper at a time, and twice, 3 s apart. One probe would blame every keeper at the moment when a store recovers.
A keeper that loses its packs has a successor that loads each once, where before every borrower read them by range.

Silence is counted by the link's reader, as six half-seconds after each of which the socket was empty. A timer beside it would not do: Go runs a timer's goroutine ahead of
those that the network has woken, so a busy placer would see its own backlog as the keeper's silence. A frozen keeper is replaced after 3 to 3.5 s, where it was 2 to 3.

In the independent check, the longest time from a key to its report was 6 s with a keeper that takes 2.5 s a loan, 8 s with one whose store hangs, and 11 s with two that never lend. It allows 25.

## What failed
- With no time-out on waiting, a job whose readers had all waited a minute counted as idle, and was dropped under them. A test's 2,000 readers found it.
- A load that the store refused used to send the pack's next 64 readers to ranged reads. They now get the refusal, and the next reader tries the load again.
- Pings were not enough. On `starved-placers`, only 26 of the 56 links were up at the worst moment, since a keeper took seconds to get to a ping. A keeper now also sends a pulse from a timer
  when it has written nothing for 1.25 s. The worst was then 32, in one noisy run. In another, the only keepers that were replaced were two that stopped wholly for over 3 s, during the uploads.
  One or two honest keepers in such a run are also relieved, for loads that their lack of processor time made slow. All this cost little: the placers loaded 23 packs in 33 s, of 29 uploaded.
- An upload that took a second was moved to a file, to leave its memory to others. A starved placer did that to every upload. It now does so only if another is waiting.

## Rounds
Each loan had its own write and read at both ends. A placer now sends what it wants of all keepers together, and then pauses in proportion to the writes that it made.
So a lone loan waits for nothing, and a placer makes at most 500 writes a second. A pause for each link was not built: it would delay a quiet cluster's second loan as much as a busy one's.

`BenchmarkLoans`, both ends over TLS on loopback, medians of three on an idle 32-core host. Processor µs a loan, and the mean wait:

| | 4 placers, 10,000 a second | 32 placers, 1,000 | 32 placers, 10,000 |
|---|---|---|---|
| before | 47; 0.2 ms | 207; 0.2 ms | 66; 0.3 ms |
| no pause: only fewer timers, maps and goroutines, and the keeper's reader writes | 45; 0.2 ms | 184; 0.1 ms | 62; 0.3 ms |
| 1 ms a write | 26; 1.6 ms | 139; 3 ms | 23; 16 ms |
| **2 ms a write** | **22**; 2.7 ms | **94**; 25 ms | **19**; 32 ms |

At 4 ms, on a busy host, the cost was no lower and the wait nearly doubled. `drills/many-lenders.json` has 32 placers at 1,200 grants a second each. With this and
[the cache's changes](large-groups.md), and before bids, placers took 146 µs a grant (144 to 156) against 192 (191 to 192). It took 44.2 s against 41.8, which is probably the wait.

**The estimate was 10 µs, and this is 19.** The figure includes the benchmark's own ticker and a goroutine for each loan. In a profile on a busy host, system calls were 24% of it,
Go's scheduler 26%, finding and copying the record 12%, and no other part stood out. To halve it a delivery would have to wait for its loan without a goroutine of its own.
