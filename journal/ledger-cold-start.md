# What a million machines cost a ledger that starts cold

*This still holds.*

## The problem
In the run of [974,837 machines](million-on-many-hosts.md), most ledgers' hosts were 65 to 94% busy after the power cut, and the ledgers took 9 to 17 GB, while they dealt little.
There are 37 profiles of 10 s from the eight that survived, with 1,630 processor seconds in all:

| share | what |
|---|---|
| 39% | reading requests. Finding or deriving the machine's channel alone was 14% |
| 20% | agreeing on replies' keys, nearly all of it X25519 |
| 15% | planning and applying, which is the work |
| 10% | the collector |
| 1.7% | Go's scheduler, sorting timers |

The first guess was that the agreements were simply due, since every machine meets every ledger. But one ledger's heap of 11 GB had 4.8 GB of channels and agreements, over twice what the fleet needs.

## Four causes, each measured alone
The benchmarks ran on a busy host of 32 cores, once or twice each. All but the timers' had `GODEBUG=clobberfree=1`, as a ledger has.

| change | benchmark | before | after |
|---|---|---|---|
| a place in the cache for every machine | `AMillionMachines` in `custody`: a machine's second request and reply | 54 µs | 1.6 µs |
| | memory after two requests of each | 3.6 GB, and growing | 1.9 GB |
| | `TurningBack` in `gate`: a letter to a full shard, with the sender's share | 6.3 µs | 2.4 µs |
| a full shard opens nothing | `TurningBack` | 2.4 µs | 0.26 µs |
| agreements share timers | `ATimerBesideAMillionValues` in `fleeting`, on one processor | 18,700 µs | 1.2 µs |
| a new leader sizes its table once | `ANewLeaderOfAMillionMachines` in `policy` | 420 to 900 ms, 1.6 GB | 100 to 210 ms, 0.3 GB |

**The cache had 524,288 slots,** by a machine's number. The quarter fitted, and so showed nothing. In the whole, nine machines in ten shared a slot, and two that take turns always miss.
Each miss of an answered request cost an agreement, whose timer then kept the evicted channel for up to ten minutes. So the bound on memory bounded nothing.

**Requests were opened before there was room for them.** From 140 s the sampled ledgers turned back 1.6 to 5.6 million a second, and answered 0.1 to 0.3 million. One for a full shard had been opened, decoded and sifted first,
on the processors that the shard needed to make room. The counter does not give the reason, so how many met a full queue is not known. The queue's limits are unchanged, and a link now looks first.

**Each agreement had its own timer.** When any timer is brought forward, as a shard's is for a round, Go passes over all the timers of that processor. With eight processors each has an eighth of the figure above.
Now those that end in the same second share one. An agreement may so end up to a second early, and never later than it did.

**A new policy grew its table of machines by quarters,** while its shard took no request.

## Options that lost
| option | verdict |
|---|---|
| keep only keys, and expand a cipher for each message ([the patch](../experiments/lean-channels)) | 350 bytes a machine against 1,880, but 5.9 µs a request against 1.6. The ledgers lacked processors, and had 32 GB |
| more slots | Not built. It moves the cliff |
| X25519 from CIRCL 1.6.5 | 27 to 37 µs against 42 to 49. That is about 13 processor seconds of a cold start, for a second implementation in the path of every key |
| no agreement for a reply that has no key | Not built. It would spare heartbeats, and the letters that follow an outage. It changes the protocol, and only puts the cost off for a ledger that deals to the machine later |
| keep agreements on disk | It would let a disk open recorded traffic, against [Secrets end](../docs/guarantees.md) |

## What is left
A machine's first reply still costs a ledger 60 µs, so a million take 60 processor seconds, or at least 7.5 s of eight cores. Renewing them takes about a tenth of a core.
A machine that has left keeps about 1 KB of the cache until the ledger restarts. No reservation counts that, or the rest of a fleet's memory.
None of this has been run on many hosts.

## A stall that was seen on the way
The script `letters-to-no-shard-stop-others-results` stalled in 4 of 44 runs, and in 5 of 41 before these changes. Its job stops at 98 or 99 groups of 100, with three of its four working owners at the limit.
The fourth has probably read the last groups already, so that the job waits for a fifth owner who never bids, as in `k27-owners-who-never-bid-hold-job`. That was so, and [is mended](last-reader.md).
