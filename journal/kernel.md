# A small kernel, and no scheduling in the log

*Partly replaced by [lots.md](lots.md).*

## The problem
To be sure of the cap, an auditor had to read 7,200 lines. Of the state machine's 4,257, about 1,300 were about safety. The rest were
heuristics, with 55 constants. Since replicas must agree, each repair to one was a new edition that old logs needed for ever: 36 branches so far.

## The choice
The log now carries decisions, not the rules that made them. The leader's policy writes commands such as "offer this machine three
cards of that deck" or "this task wants five readers". The kernel checks each, and one that is stale or illegal does nothing.
It has about 2,100 lines of code, with its deck and snapshots, and no clock.

| option | why not |
|---|---|
| keep one state machine, and tidy it | a changed constant still changes what old logs mean |
| put the policy's settings in the log | the same for every change that is not a constant, and the auditor still reads it all |
| let the policy name the card | smallest of all, but placement could no longer be verified |

What it costs: a new leader knows what is held and by whom, but not since when, nor any score. It starts those afresh.

## Decisions within it
- **Nothing lapses.** The starting design had a command to end an attempt. But a charge is never returned and a late result is as good as a
  prompt one, so all that a lapse did was to allow another card. `SetReaders` does that. "Lost" is now only the policy's opinion, and a wrong one costs a read.
- **`SetReaders` gives a total, not an increment.** A command that is repeated after a failover, or is overtaken by a report, is then harmless.
- **The attempts are the charges.** Each is a 12-byte node in its task's list, and none is removed. An account is a cache of their count, so a merge is a recount.
  A fixed array for each task would have to be as long as the worst task's 16 readers and more, where nearly all have two.
- **An answer that is not accepted keeps only a digest.** The report that completes the quorum brings the bytes. So a lie takes no room, which is what lets [memory be reserved exactly](memory.md).
- **Four decks, where there was one.** With retries in the fresh deck, whoever asked at the right moment got them. In decks of their own, the policy can choose who draws, and the seed still chooses what.
- **A split combine leaves a charge at each of its groups.** Its readers have seen them, so they pay nothing for the parts, and may not check those groups.
- **While a job uploads, the limit is the cap's share of what is stored.** Otherwise an upload that broke off at 1% would leave an owner with half of all that ever arrived.
- **The check at release keeps its own count.** Custody has books of its own, made from the keys that it releases, and refuses a key that would pass the cap by them.

## What it does not give
A hostile policy [cannot break the cap, the result, independence or the audit](hostile-policy.md). It can steer: it may add a card for a chosen group and offer
that deck to a chosen owner, and the audit passes. Drawing the owner by the seed too would need the set of reachable machines in the log,
which is the kind of thing that this change took out. The transcript shows each such card, and [the guarantees](../docs/guarantees.md#placement) say so.

## What failed
- **A new leader awaited every holder of a task.** Each leader lets up to four more of an owner's machines take a late task over, and the kernel keeps them all. After a few failovers a task had
  17 awaited attempts and two readers, and its job stood still. The simulator had not shown it, and [the independent check](independent-check.md) did in two storms of two. The policy now awaits one holder for each owner.
- **A new leader showed a held job as running** until it had heard from the directory. A status now waits for that.
- **Planning an entry apart from applying it costs CPU.** The first version took 44 µs a grant on `capacity`, against the release's 19. [server-cpu.md](server-cpu.md) has what won it back.
