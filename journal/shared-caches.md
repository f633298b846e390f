# Placers share their caches

*Replaced by [window-caches.md](window-caches.md).*

This was the design for draws over a whole job. [window-caches.md](window-caches.md) says what a moving window changed.

## The problem
Draws are uniform, so each of P placers needs 2/P of every pack, and a request to the store costs more than ten grants. Where groups are small each placer
therefore loaded every job. On 31 hosts that was 69 GB for 2.3 GB of input, and the store [set the pace](many-machines.md). It also meant that a job had to fit in *each*
cache: fifty reference jobs with documents of only 40 bytes are 7 GB, and past that a placer falls to about 13,000 ranged reads a second.

## Options
| design | verdict |
|---|---|
| each placer sends its machines to a few shards | Not built. A job would see fewer owners, an owner could pick its jobs by its placer, and any spill-over loads the whole job again. |
| a keeper for each pack | Not built. A hand of 25 would make 25 requests, and one frozen placer would stall nearly every hand. |
| a keeper for each job | Not built. One large job would leave through one network card. |
| **a keeper for each stripe of 64 packs**, by rendezvous hashing | Most hands make one request. Placers need not agree on who is there: a difference costs one more copy. |

**HTTP/2 or frames.** HTTP/2 gave flow control and cancellation for nothing, and was built first (`experiments/sharing/http2.patch`). The guess was 70 µs a loan, and it cost 300 or more,
as much as the store. With 12 placers on one busy host and ledgers at 12.0 µs a grant in both runs, placers took 20.4 µs with HTTP/2 and 10.1 with the frames that links already use.

**When to take a copy.** A loan first counted as rent, like a ranged read. Twelve placers then loaded 10.8 GB, the last of it as the jobs ended. Demand is known, so now a loan is rent only
if the copy would be paid for by the middle of the job. The same run loaded 1.1 GB. At one task a request every placer still ends with a copy, if there is room.

## What it gained, and what it did not
| | each placer alone | shared |
|---|---|---|
| 180 MB for 6 placers, from a store held to 30 MB/s | 39 s, 1,095 MB | 14 s, 253 MB |
| the same at 10 MB/s | 14% done at 100 s | 28 s, 251 MB |
| 12 ledgers and 12 placers, with a store on eight hosts: bytes from the store, and a placer's memory | 12.1 GB, 988 MiB | 2.4 GB, 286 MiB |
| the same: thousand grants a second over the whole run | 916 | 824, 947, 807 |
| the same: placers' CPU a grant | 3.7 µs | 4.4 to 4.6 µs |

**It was built to mend the scaling of twelve ledgers, and did not.** With a store that is large enough, that run is limited by something else, and the extra hop costs a little.
It stays because it is what lets 32 placers with 4 GiB caches serve 7 GB, and because the store's traffic no longer grows with the placers. A folder store does not use it.

## A keeper is not trusted
A placer cannot check a record, since only the machine has the key. So a forger could have failed any group for good, whichever placer its machine tried. The ledger now marks a hand that is
sent again, and that is read from the store. One loan in 64 is also compared with the store, so that a forger is named and shunned. A shun is by port, so it can come back on another: it costs time, not answers.
A certificate cannot name it instead. Placers may share one token, and each makes a new key at every start and every hour. A shun by host would take a forger's honest neighbours with it.

## A late keeper: four tries
A keeper is late either by its own fault, or because the store is slow and it is still loading. The two want opposite answers.

| rule | what happened | 180 MB at 10 MB/s |
|---|---|---|
| bench a late keeper, a few at a time (`experiments/sharing/benching.patch`) | The independent check showed that a second slow keeper held hands for 30 s, and that a frozen one made the *other* placers unfit, just as its machines wanted them. | 40 s, 369 MB |
| read the store after 3 s | Simple, and it collapsed. On 100 hosts with a store whose data lay on few of them, ranged reads took it from the keepers' loads: 3,000 grants a second for five minutes, with no sign of an end. | 67 s, 657 MB |
| go round only if a pack comes from the store within 1 s | Right on six placers. On 100 hosts with the store held to about 100 MB/s, every stripe was loaded by 55 s and the rate stayed near 20,000. The fleet had asked again, and resent hands could not borrow. Loads that took over 30 s were also never retried. | 28 s, 254 MB |
| **that, and a resent hand borrows if two others are waiting for the store; a load times out only when it stops moving** | The same run climbed to 120,000 by 96 s and 190,000 by 132 s. Then the limit on the store was lifted, and the jobs finished. | 28 s, 251 MB |

The last is a recovery, but a slow one: the fleet could do 330,000. About a fifth of the machines were still waiting for the store, through stripes that had been given up. A likely cause is that the store's
gateway caches the pack that is probed, which was not tested. Neither of the slow runs on 100 hosts was kept until its checks ended.

A ranged read was considered as the probe. It is small enough to get through a saturated store, and would have answered "quick" in just the case that matters.

## A hand of many loans
A large hand is read about 384 KiB at a time, and each loan used to have 3 s of its own. A keeper that took 1.1 s a loan held a hand of 20 for 22 s, and its machine saw progress and stayed.
The hand's loans from one keeper now share the 3 s, and that hand takes at most 4 s. Shared among all keepers, as at first, one that hung got a quick one given up too. Only loans of over 1 s count. Counting all was not built: an honest keeper that loads a cold pack for each loan would be given up, and its borrowers would take copies.
A first try still gave every loan 1 s. A probe is shared and ends when it ends, so it seldom fell in the last 0.1 s of a loan, and the hand took 12 s.
