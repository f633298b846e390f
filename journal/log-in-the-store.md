# The log in the store

*This still holds.*

## The problem
The ledgers had the data and could not prove it current. The store had the proof and no data. So the loss of every disk ended
running jobs, and in one trial 720 results that a customer had read became 0. The loss of a mark stopped the cluster for good.

## The design
The write that each commit already waits for, the mark's, now carries the newest entries. They spill into segments, and the leader
stores its snapshots. A piece's name has the entries at its ends, so a listing shows whether a chain is whole, and a deposed
leader's piece is either the same history or one that nothing leads to.

One rule mends everything: if no sound chain leads to the head, store a snapshot that is past the hole. A new group, the upgrade
from a bare mark, a lost head, a store that went back and a damaged piece all take that path. To catch up is only to become one more old disk,
so the rule of recovery did not change.

## Options
A model's study built a prototype and measured these, as a shard's commit latency, median / p99 in ms, on a mock with a fixed delay.

| load, store's delay | bare mark | entries in the head | a segment, then the mark |
|---|---|---|---|
| real-work at 1/16, 20 ms | 25 / 62 | 27 / 93 | 83 / 201 |
| the same, 50 ms | 55 / 112 | 57 / 135 | 170 / 336 |
| capacity at 1/10, 20 ms | 39–44 / 87–131 | 46–50 / 114–135 | 121 / 228 |
| the same, 50 ms | 92 / 156 | 98 / 202 | 269 / 409 |

A grant is 33 to 39 bytes of log, and rewriting the head sent 7 to 19 times the log's bytes.

| option | why not |
|---|---|
| a segment and then a manifest | Three times the latency. A folder must do it all the same, since its cell is a file's name |
| create-if-absent slots (the study) | A stale writer can use a collected slot again |
| the segment and the mark at once (the study) | The mark can name data that the store lacks |
| no Raft (the study) | SeaweedFS confirms writes that it has not synced |
| the store off the commit's path (the study) | Dealing all but stopped within 3 s without the store anyway, and lost disks would lose charges |
| store the snapshot inside the first commit, as the prototype did | A large one would stop the shard for its whole upload. That commit now waits 2 s at most, and the status names the hole |
| collect by the number of snapshots, as the prototype did | A power cut at the store can take the newer snapshot and keep the deletions. `HastyCollection` and `HASTY` show it |
| age snapshots by the leader's memory | Elections every few minutes would put collection off for ever. The time is in the name |
| catch up when a replica opens, as the prototype did | It needs a restart, and one wiped disk beside two sound ones would cost a doubt |
| leave entries in the head until it is full | Every replica reads the head each second, and `delete` would never reach an idle log's last entries. They now spill after 5 s |

## What it costs
`BenchmarkCommitLatency`, one log on three hosts, in turn with `525c1981`, three runs each, on four cores of a host whose load was 50 to 130. Medians in ms.
The light load is ten commands of 2 KiB a second, and the heavy one 1 MB/s.

| store, load | `525c1981` | stored log | and a witness |
|---|---|---|---|
| bucket at 20 ms, light | 22.1, 21.7, 22.0 | 22.7, 22.3, 24.0 | 43.7, 43.6, 45.3 |
| bucket at 20 ms, heavy | 33.2, 33.0, 33.4 | 34.9, 34.2, 36.8 | 56.5, 55.1, 59.0 |
| folder, light | 1.0, 1.0, 1.0 | 2.7, 2.1, 2.1 | 3.2, 2.5, 2.7 |
| folder, heavy | 0.9, 1.0, 1.0 | 2.2, 2.2, 4.0 | 2.6, 2.4, 6.4 |

The p99 followed the host's load. On the bucket under the heavy load it was 44, 45 and 93 for the release, 47, 167 and 56 now, and 91, 67 and 72 with a witness.
Under that load the floor is one and a half round trips, or two and a half with a witness: 30 and 50 ms.

`drills/either-copy-lost.json` wipes every disk, takes the store's logs and marks, and wipes every disk again, under two jobs and with a witness on a folder.
Its longest stall, with a second in which the ledgers are down, was 3.7 s on a folder, and 4.6 and 4.7 s on SeaweedFS. No job was lost.
One more run on SeaweedFS stalled for 125 s, all of which the host's disk was full and that store took no write. It too kept every promise.

## What went wrong on the way
- **A non-member caught up, and the voters then waited for it.** They counted every seed's log. The simulator's disasters found it in 3 seeds of 20, with three voters on five nodes. Only voters' logs count now.
- **A full folder would have stopped every commit,** and with it the deletions that make room, since a segment needs space and a rename did not. It now gets a hole, which the status names.
- **Old ledgers healed a lost mark over segments that proved them old.** Only the muster stood in the way. With no mark, the end of the store's chain is now the least that a leader must have, and replicas catch up to it.
  And with the salvage gone, one sound disk beside empty ones and an empty store had no way on. It now leads under a doubt, once every voter has answered.
- **The store hid a planted bug.** With a skipped fsync the disks lose commands, and the catch-up brought them back. The plain chaos now fails on any doubt, so it is as strict as it was.
- **A stall that the release has too.** The new draws made `TestStallsAreShort` meet 580 ms against its 500. In 600 seeds `525c1981` passes that limit four times. Voters that lacked the mark
  let their turns go by in silence, at 100 ms each. They now send a report, and the others skip them. In 100 seeds the longest stall after a death went from 580 to 480 ms at a round trip of 80 ms,
  and after a freeze from 911 to 829 ms on a quick network.

## Tests that were ported
Each expected old or empty disks, or a lost mark, to stop a group. Each now takes the store's logs away, or leaves a voter down, and demands the same halt. A twin demands the catch-up and its doubt.

| test | now |
|---|---|
| `replicasim`: all rolled back, all resumed, empty disks, a missing mark, a group that has gone back | as above. The last has a witness, and its twin leads only under a doubt |
| `replicasim`: `TestReadsWriteNothing`, `TestOneWriteOfTheMarkCoversManyCommands` | the first starts after the last spill, and the second counts the head's writes alone |
| `internal/ledger`: `marks_test.go`, `copies_test.go`, `operations_test.go` | as above. Where a salvage ended jobs, they must now go on with every result |
| the simulator's list of requests to spoil | has the logs' six. It loses the three looks that follow the deletion of one unused archive, which the story now makes only by lot. They are still spoilt when they come |
| the console's outages | a ledger stays down while the marks are lost |
| the recorder's rollback of all ledgers | on a folder as above, and then a wipe of all. On a bucket, whose marks have entries, each is a catch-up |

## What it costs the main job

`real-work` on one idle host of 32 cores, in turn: `466e5622`, with neither, and `c585e954`, ten commits later, with the stored log and a witness as slow as the store.

| | before | after |
|---|---|---|
| seconds | 395, 386, 392 | 396, 382, 390 |
| the servers' processor seconds | 899, 909, 893 | 928, 905, and 1,111 on a host that was then short of cores |
| a ledger's peak memory, MiB | 720, 701, 729 | 864, 828, 843 |
| runs that kept every limit | 1 of 3 | 1 of 3 |

No run broke a promise. Before, one small job took 91 s of its 90, and one job read a group 4.34 times of its 4.3. After, three small jobs took 90 to 110 s, and one job read 4.32 times.
