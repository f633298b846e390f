# A mark of each log in the blob store

*Partly replaced by [log-in-the-store.md](log-in-the-store.md) and [witness-in-the-commit.md](witness-in-the-commit.md).*

## The problem
Ledgers that were all put back on old disks dealt again: one owner got 200 groups against a cap of 100, a merge vanished, and health
was clean. And a majority could not restart without a ledger that was gone, since it could not tell that its disks were current.

## The rule
The mark is `{fence, boot, position, digest}` under an HMAC, changed only by compare-and-swap. It is a member of every quorum:

- Raft sees no vote until the candidate has written its term as the fence, which it does only if its log holds the mark.
- Raft sees no acknowledgement beyond the mark. One write runs at a time, and covers all that a quorum has acknowledged.

So "committed" means "marked", and applying, snapshots, membership and `Applied` needed no change.

| option | why not |
|---|---|
| let Raft commit, and hold back the apply | a majority that restarts at the mark overwrites entries that an absent ledger has as committed, and applied |
| fence after winning | a leader that turns out to be behind has already written an entry of a high term, and its log then outvotes the good one |
| write the mark beside the log's fsync | saves about a millisecond, but a crash then leaves a mark that no log reaches, which looks like a rollback |
| term and index without a digest | a leader resumed from a snapshot writes other entries in the same places. `marks.pml` fails with `NO_DIGEST` |
| one digest over the whole log | replicas of the last release have different snapshots, so no common start. A term has one leader, so a digest for each term is enough |
| drop the [recovery rule](recovery-rule.md), which the mark makes needless for safety | it needs no store, so it covers a cluster's first start and a store that is itself old. The mark stands in only after a second of silence |

A missing mark must not pass for a new group. Two things say that there was one: a file in each replica's folder, and a blob under
`clusters/`. The first survives the loss of the store's folders, and the second a rollback to disks from before the mark.

## Compare-and-swap in a folder
A lock would let a frozen leader block its successor. Numbered files made with `link` let a resumed leader make one again after it was pruned.
So the value is a file's name, and a swap is a `rename`, which fails if the old name is gone. It also syncs one folder and no data:
0.71, 0.72 and 1.0 ms, against 5.5, 6.4 and 7.7 ms for an ordinary `Put` (`BenchmarkSmallWrite`, ext4). NFS was not tried.

SeaweedFS 4.18 gave every race one winner, but makes a writer that meets another wait for a second. Eight racers for 100 rounds did not
end in ten minutes. Only a fence against a leader that is still writing meets that.

## Cost
The host was shared, at a load of 60 to 350 on 32 cores. Runs made in turn differed by three times with no change of code, so the first
three rows are of runs made at the same moment. "No marks" is the same code with the store's calls stubbed out.

| | no marks | folder | S3 with 30 ms |
|---|---|---|---|
| `ledger-alone`, thousand attempts a second | 161, 184 | 222, 183 | |
| its CPU an attempt, µs | 27.8, 25.9 | 26.1, 27.4 | |
| a drill of 500 machines: p99 wait for a key, ms | 97.5, 31.2 | 100.3, 27.5 | 131.9, 131.0 |
| a drill of 1,500 machines: stall when the leader is killed, s | 0.05 | 0.05 | 0.21 |

Alone, at a load of about 60, `ledger-alone` gave 460,000 and 631,000 attempts a second on a folder, for 19.5 and 17.5 µs each.
With 30 ms, `ledger-alone` gave 122,000 attempts a second at a median wait of 65 ms: its 8,192 requests in flight are then the limit.
A lone entry costs more, as it has a mark to itself: 1,520 and 1,710 µs of CPU on three replicas for 16 KiB, against 700 and 1,380 (`BenchmarkCommit`).

## What failed
- **Acknowledgements had no digest at first.** The simulator resumed a leader while acknowledgements of its forgotten entries were on
  their way. It took them for its new entries, and marked what no other disk held, so the loss of its disk stopped the group.
  Five runs in 640 ended with such a stop; in one that was read, the simulator itself had harmed two nodes at once. After both fixes none of 960 did.
- **One deadline for a candidate's read and write together** made elections on a store of up to 2.5 s a call take up to 24 s. Each call now has its own,
  and voters wait while a candidate reports that it is fencing.
- **A salvage was refused when only the directory had been rolled back**, which left no way out. It now leaves out the shards that are ahead.

## Checks
`model/run` checks `recovery.pml` with any number of lost disks, majority restarts and resumed followers (3.3 million states), and `marks.pml` with
resumed and cloned leaders (1.0 million). Each fails when any part of the rule is removed. The simulator resumes real replicas by putting their memory back in place.

## The store's identity
A server that started without its share made an empty folder, and archived jobs into it. `capline init` may run where the store cannot be reached,
and the first ledger to start may be the one without its share. So each ledger leaves a claim, and the identity is written where a majority has.
It is checked before every write, listing and "not found", and not by a watcher, which would leave a gap after an unmount.
