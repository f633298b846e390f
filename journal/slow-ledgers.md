# A slow ledger gives way

## The problem
With 400,000 machines, one ledger's host lost half of its processor time to others. It lost the lead of each of its two shards about 14 times, and as their preferred
leader was handed it back, usually within a second. Four jobs took 714 s in place of 290, and `cluster status` said "whole". A replica counted as fit once it had caught up,
which a host does between two bursts.

## What counts as slow
| sign | verdict |
|---|---|
| the backlog, or the time to commit | Not built. A leader does more than a follower, so under too much work every leader looks slow beside its followers. The lead would go round, and each change costs work. |
| the kernel's figures for steal and pressure | Not built. They are Linux's alone, and differ between hosts, containers and a stopped process. |
| how late the 25 ms tick comes, and writes to a log that take over 250 ms | Chosen. They show waiting that another host would not have, whatever its cause. |

A tick that is less than one interval late counts nothing, since a busy Go process is that late. A fifth of the time is forgiven, and a host falls behind when it owes 0.5 s beyond that.
So any freeze that can cost an election is a fall, and so is losing three fifths of each 100 ms for two seconds. Pauses of 300 ms every 2 s are none.

It misses a host that is evenly slower than the others, and never late.

## Who moves
Each message carries its sender's handicap: well, strained, slow or unfit. Only a leader acts on it, and only by Raft's handover, so elections and safety are as they were.

- A slow leader hands over only to a node that is well. "Strained", a quarter of the way to a fall, is there because hosts that slow down together do not fall at the same instant.
- The preferred leader gets the lead back only when it is well, which is a minute after its last fall.
- A node that thaws answers queued heartbeats before its own tick has noticed the freeze. So the second for which a preferred leader must be steady starts again after any silence.
- A wrong clock makes a node unfit, and it then gives way even to a slow one.
- One stall starts the minute, but the status names a ledger only from its second, so that a single pause does not fail an operator's check.

A slow node was not made to campaign later. A follower hears only from its leader, so it cannot tell whether all are slow, and every failover on a busy host would wait.

## Figures
`drills/slow-ledger.json`, with the commits before and after side by side on a shared host. One run each, before and after:

| the leader's host | leaders in turn, over 7 groups and with the start's | p99 wait for a key, ms | seconds |
|---|---|---|---|
| undisturbed | 11, 12 | 489, 496 | 59.8, 59.5 |
| runs for 1.6 s in every 4 | 42, 15 | 720, 460 | 60.7, 57.9 |
| runs for 0.1 s in every 0.7 | 12, 13 | 1,232, 416 | 61.1, 59.2 |

The time hardly moves here, as it did not in earlier tries on one host: a machine that waits for one shard asks another. The 714 s have not been run again.
