# The worker's agent in three parts

*This still holds.*

**The problem.** `Agent` had 144 methods and every field of a machine. Pieces, saved work, chunked results and mirrors would each have grown it.

| option | for | against |
|---|---|---|
| a goroutine and channels for each part | the usual shape in Go | a drill holds 40,000 agents in a process, and an idle one is one goroutine today. A bid must also agree with the queue at the instant that it is sealed |
| a lock for each part | less waiting | nearly every event crosses the parts in both directions: a record comes, a core starts, a bid leaves. One machine has no contention to save |
| **own state, one lock** | no change of behaviour, and the compiler keeps the parts apart | callers must know that they hold the lock |

Only the last was built. `worker/loop` has the lock, the clock and the goroutines. `runner` and `fetcher` each see the protocol through an interface of four methods, and neither imports it.
The protocol's stages *ready* and *running* became one, since the queue is now the runner's. Records stay with the protocol, because fetching one again needs a shard's list.

**Cost.** With 2,000 machines and 60,000 groups of 100 to 600 ms, a grant took the fleet 89, 92 and 95 µs before, and 87, 96 and 109 after, in turn on a busy host.
One thing changed: when a large task needs other records' memory, the latest of the whole machine goes first, where it was the latest of each shard.
