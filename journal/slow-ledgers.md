# A slow ledger gives way

*This still holds.*

## The problem
With 400,000 machines, one ledger's host lost half of its processor time to others. It lost the lead of each of its two shards about 14 times, and as their preferred
leader was handed it back, usually within a second. Four jobs took 714 s in place of 290, and `cluster status` said "whole". A replica counted as fit once it had caught up,
which a host does between two bursts.

## What counts as slow
| sign | verdict |
|---|---|
| the backlog, or the time to commit | Not built. A leader does more than a follower, so under too much work every leader looks slow beside its followers. The lead would go round, and each change costs work. |
| the kernel's figures for steal and pressure | Not built. They are Linux's alone, and differ between hosts, containers and a stopped process. |
| how late the 25 ms tick comes | Built, and it failed: see below. |
| the part of that in which the process used no processor, and writes to a log that take over 250 ms outside the ledger's own snapshot | Chosen. Another host would not have that waiting. |

Less than one tick's interval counts nothing. A fifth of the time is forgiven, and a host falls behind when it owes 0.5 s beyond that.
So any freeze that can cost an election is a fall, and pauses of 300 ms every 2 s are none.

It misses a host that is evenly slower than the others, one that stalls a busy ledger for only tens of milliseconds at a time, and a guest kernel that charges stolen time to the process.

## Who moves
Each message carries its sender's handicap, and how many groups it leads for others. Only a leader acts on them, and only by Raft's handover, so elections and safety are as they were.

- One fall makes a node *strained* for a minute: it keeps what it leads, and is handed nothing. A second makes it *slow*, and the status names it.
- A slow leader hands over only while most of its group is not slow, to the well node with the fewest extra leads, and to none that has two.
- A node that thaws answers queued heartbeats before its own tick has noticed the freeze. So the second for which a preferred leader must be steady starts again after any silence.
- A wrong clock makes a node *unfit*, and it then gives way even to a slow one.

A slow node was not made to campaign later. A follower hears only from its leader, so it cannot tell whether all are slow, and every failover on a busy host would wait.

## What failed
The first rule counted all of a tick's lateness, gave way at the first fall, and took any well node as heir. The guess was that a busy Go process is late by less than a tick.
It passed on one host. With 400,000 machines, on 12 ledgers of four cores and with no fault injected, it did harm:

1. Three ledgers fell in the first minute of the jobs, and their heirs, now with four or five leads, fell next. Within 50 s of the first, all twelve had fallen.
2. The first to end its minute was then the only well node, and was handed eight groups in a second. Its host went to 100% busy, it missed heartbeats, and it lost them again by election.
3. The same happened to each ledger that ended its minute, with up to eleven groups. The logs have 2,309 lines of changed leaders.

There had been no election under load before the first fall. Each of the rules above on the processor, the second fall, the majority and the extra leads closes one step of this.
They have not been run on many hosts yet. A ledger whose processors are saturated can still miss 0.8 s of heartbeats, which wait in Go's queues with all else.

## Figures
`drills/slow-ledger.json`, with no rule and with the first side by side on a shared host. One run each, before and after:

| the leader's host | leaders in turn, over 7 groups and with the start's | p99 wait for a key, ms | seconds |
|---|---|---|---|
| undisturbed | 11, 12 | 489, 496 | 59.8, 59.5 |
| runs for 1.6 s in every 4 | 42, 15 | 720, 460 | 60.7, 57.9 |
| runs for 0.1 s in every 0.7 | 12, 13 | 1,232, 416 | 61.1, 59.2 |

The time hardly moves here, as it did not in earlier tries on one host: a machine that waits for one shard asks another. The 714 s have not been run again.

As a follower a slow ledger needed no change. Raft bounds what is in flight to it, and its backlog lies on disk. At 17,000 grants a second, a follower that ran for 0.1 s
in every 2 made the jobs take 49.9 s against 48.2, and the largest ledger's memory was 369 MiB against 387.
