# How shards follow the directory, and how presence stays out of the log

*This still holds.*

## The problem
Shards need merges, bars, presence and new jobs from the directory. A merge or revocation may be acknowledged only when
every shard has applied it, across crashes of either side. And 400,000 machines that beat every 15 s make 27,000
heartbeats a second, none of which should cost a log entry.

## States, not a journal of changes
The obvious feed is a list of changes that each shard reads from its own offset. It must be trimmed, and a shard behind
the trim needs a second mechanism. Instead every row remembers the version that last changed it, and an update is the
rows newer than the shard's version. A new shard and one that is a second behind use the same code, and nothing is trimmed.

The price is a scan. At 220,000 owners and 400,000 machines (`go test ./internal/ledger/directory -run xx -bench .`, host
load about 120):

| step that holds up the directory's apply goroutine | time |
|---|---|
| an update with no news | 17 ns |
| an update after one change of presence | 0.9 ms |
| one enrollment, with its JSON | 7 µs |
| counting owners for a plan | 1.6 ms |
| capturing a snapshot | 10 ms |
| restoring one | 0.55 s |

Presence waits for the next poll, at most 0.5 s, so a shard scans at most twice a second for it. Merges, bars and jobs
wake the poll at once. A merge is acknowledged in 16 to 17 ms (six shards, host load 137 to 208), and one of 500
enrollments in a fleet of 220,000 took 15 ms.

## Acknowledgement is replicated state
The first plan kept each shard's progress in the leader's memory. Then an acknowledged merge would show as pending again
after an election, for as long as any one shard was down. And the directory needs the same fact durably anyway, to drop
its copy of a job's wrapped secret. So progress is a command, riding in the entry that each poll needs in order to prove
its leader current, and the rule is a pure function that a simulator can run.

The acknowledged version is a high-water mark. A shard added later does not lower it: the update that brings such a
shard its first job brings every merge too.

## An update larger than an entry
A shard that starts from nothing in the largest fleet can be due more than the 8 MiB that an entry holds. Standings are
states, so they go ahead in parts of 50,000 that leave the shard's version alone, and the last part moves it. As first
written the shard discarded any update that did not move its version, and would have lost those parts silently. Reading
the two sides together found it. No drill is large enough to, so a test now sends 400,000 of each.

## Heartbeats
The leader keeps who it has heard in memory and logs only changes between reachable, seen and absent. A new leader
demotes nobody for `lost_after`.

A placer could keep a dead owner "reachable" by replaying its heartbeats, and so get a job admitted that cannot finish.
Each reply therefore carries a token (the leader's tenure and its monotonic time) that the next beat echoes. A token
counts once for each machine, and for 30 s. It needs no MAC, as it travels inside the machine's sealed channel. The cost
is that a machine's first beat at each leader takes two round trips.

Dating a beat by its token's time would have needed no memory for each machine. But it makes every machine look 15 s
older, and a 90 s pause plus two such periods is exactly `lost_after`.

Hints come from the same memory, so they start afresh at each leader. A clone is two agents that *alternate* under one
identity, which a restart never does.

## Presence at 220,000 owners
Any change of presence made each shard's next update scan every owner, on the directory's apply goroutine. The directory now keeps those changes in order.
With 100 changes an update takes 2.9 µs, against 2.8 ms for the scan, which a change of standing still needs (`BenchmarkUpdate`, once, on a busy host).
