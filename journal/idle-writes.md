# Reads that write nothing

*This still holds.*

## The problem
Behind a counting proxy, three idle ledgers of release `59ac79b` wrote to the store 26 times a second, and 57 times with a job that had no workers.
On Amazon that is about $365 and $760 a month. Every read was an entry in a log, and so a write of its [mark](marks.md): each call's barrier, each ledger's
poll of the layout, each shard's poll of the directory, and the policy's ticks. A cluster with a running job also rewrote a pulse among its keys every 5 s.

## The rule
An entry has two witnesses, a quorum and the mark. A read asks the same two, after it began, and writes to neither: Raft's `ReadIndex`, and a read of the mark that
shows this leader's fence and nothing beyond its log. A write of the mark that began after the read serves as well, so a busy log pays little.

| option | verdict |
|---|---|
| a quorum alone, as etcd reads | Ledgers that are all resumed from snapshots still have a leader and a quorum, and would show old results and acknowledge old merges. `TestReplicasThatAreAllResumedAnswerNoRead` |
| the mark alone | It is enough while the store is sound. A store that is put back names the old leader again, which the manual says costs the logs nothing. `TestADeposedLeaderAnswersNoReadEvenIfTheStoreIsOld` |
| a lease, from the last read of the mark | A resumed machine's monotonic clock has not moved, so its lease is still good. `marks.pml` fails with `NO_LOOK` |
| entries that no mark covers | "Committed" would no longer mean "marked", which all of recovery rests on. |

Only the chosen rule was built.

Raft numbers a leader's reads, and its followers echo the number. A leader that was resumed from a snapshot got a quorum's answers to reads that it had forgotten,
and the library panicked. The simulator met that once, in a seed that passed 20 more times. An answer now confirms only the last round that was asked.

A read also waits for the entries that were appended before it. The gate needs that order: what a caller tells the policy is in the log by the end of its next call.
An entry that the policy leaves empty becomes a read, or nothing at all if nobody waits for it. A leader's first entry is still written, since it ends the migration of an older state.

The pulse told a restored cluster that the one it superseded still ran, as in a rehearsal. It is now a challenge, which the restored cluster writes and a running one deletes.
It keeps the pulse's name, so a running cluster of `59ac79b` answers it too, by overwriting it.

## Figures
Three ledgers with six shards, on the S3 mock, over 20 s:

| | writes | reads a second |
|---|---|---|
| idle | 0 | 49 |
| a job and no workers | 0 | 48 |
| four idle workers | 0 | 49 |

The reads cost about $50 a month on Amazon, where the release's 27 a second cost $28. Of them 6 are probes of the store, about 14 are followers' looks at their marks,
and the rest are the polls of the layout and the feed. A poll that brings no news could do with the quorum alone, and a follower could look less often. Neither was worth a second kind of read.

## Busy shards, and those with no job
Writes of each shard's mark, counted at the drill's store with `store_ms` 20, on a shared host:

| drill | a busy shard, a second | a shard with no job |
|---|---|---|
| a quarter of `real-fleet` | 4.9 to 5.0, but 13 in the first 10 s, before any task is timed | up to 30, as the jobs end |
| one job on 3,000 laptops, of which about 33 reconnect each second | 5.0 | 19 to 27 |
| the same, with the longest round for a shard that has nothing to deal | 5.0 | 5.3 |

A machine that reconnects writes to every shard, and a shard with no job had the shortest round. Calls still do not wait, so a new job opens as soon as before.

## The directory under a flood
A mark has no spacing of its own, since a lone call must not wait, and a second spacing under the gate's would add to it. The directory begins its next entry a little later for each
command that shared the last, up to 200 ms. A bucket of tokens was ruled out on paper: callers that wait in a short line would get five entries a second however few they were.
Enrollments a second through eight placers, and the directory's entries a second, on a folder and a shared host. One run each:

| at once | `59ac79b` | 2 ms a command | 50 µs a command |
|---|---|---|---|
| 1 | 102, 218 | 80, 81 | 145, 145 |
| 16 | 896, 345 | 465, 43 | 1,291, 410 |
| 512 | 2,026, 142 | 924, 6.7 | 3,426, 200 |

Five marks a second and quick enrollment do not go together, since each placer sends only 24 such calls at once: 2 ms met the first and more than halved the second.
50 µs was kept. A flood ends, and it costs one mark for about 17 enrollments on a folder, and fewer on a slower store. For 400,000 machines that is at most about 12 cents on Amazon.
