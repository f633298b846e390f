# Recovery from old and empty disks

*Partly replaced by [marks.md](marks.md).*

## The problem
A forgotten charge is a cap breach. Raft assumes that a disk keeps what was synced, and a replica cannot tell that its
disk is an old copy. With stock Raft, one such replica and one that lagged elected a leader that lacked five committed
entries. That sequence is now `TestAnOldOrEmptyDiskCannotOutvoteCommittedEntries`.

## The rule
Every boot draws a random number, which all messages carry. A replica starts by answering probes and nothing else. It
may have forgotten votes and acknowledgements, so it needs a bound on each:

- a **term**, up to which it never votes again;
- a **floor**, a log position that covers every committed entry that it may have acknowledged.

It gets them in whichever of two ways comes first.

1. **A barrier.** The leader appends an empty entry after it hears of the boot, and commits it without that replica.
   The entry's term and position are the bounds. Any candidacy that held one of the forgotten votes lacks the entry, and so loses.
2. **Reports.** It hears from every voter of the newest membership that any report names, and then hears from the same
   boots again. The bounds are the highest term and the best log in the second answers. No timeout overrides this.

With the bounds it is *admitted*: it takes entries and acknowledges them. It is *cleared* when its own durable log
reaches the floor. Until then it never campaigns. It votes only if no voter reported being leader, and then only for a log
at or above the floor, which is how the best log comes to lead after a whole-cluster restart.

**Assumption:** the replicas that have lost data and are not yet cleared are always a minority. A replica that knows
of its loss (an empty folder, a bad checksum) says so until it is cleared, across restarts. If a majority says so, the group
stops and names them. A majority of old copies cannot be detected by any rule.

**Price:** with three replicas, one dead and one restarted wait for the third. So remove a dead node before adding its
replacement, and use five in production. A node whose disk is gone can come back empty under its old number.

## What was wrong with the first rule
The starting design said to hear from every member once, under a fresh nonce. That was built, and passed 3,000 simulated
runs with three replicas. Spin broke it:

1. Leader A sends entry *e* and has not yet synced it. C acknowledges, then restarts on an old disk.
2. B reports to C, without *e*.
3. B gets *e* and acknowledges. A commits it on the word of B and the former C.
4. A loses power, and with it its unsynced copy. It reports to C, without *e*.

C is cleared without *e*. Some disk held the entry at every moment, but it passed between the two reports. Making a
leader wait for its own fsync would mend this trace, but by the same argument not five replicas with two bad disks.

The correction is the second round. If the same boots answer twice, they were all alive at one instant between the
rounds. An entry committed before that instant is on a quorum, of which at most a minority has lost it. One committed
later on a forgotten acknowledgement is in the memory of a leader that is among those boots. Either way a second answer
shows it. This costs one round trip. `TestReportsFromDifferentMomentsDoNotClearAReplica` is the trace, and fails without it.

The design also said that a replica does not acknowledge until it is cleared. It has to, in order to be fed by Raft, and
once it has the term its acknowledgements are simply true. "All move above the highest term" became "never vote in it",
which needs no election when a leader is alive.

## The model
`model/recovery.pml`, run by `model/run`. It has unlimited restarts, of all replicas at once too, rollbacks to any earlier
log, a leader's unsynced tail, and votes and acknowledgements that are counted after their giver has forgotten them.

| replicas, terms, entries | search | states | result |
|---|---|---|---|
| 3, 2, 1 | all states, by hash | 1,848,304 | holds |
| 3, 3, 1 | all states, by hash | 23,978,980 | holds |
| 3, 2, 2 | all states, by hash | 37,519,151 | holds |
| 3, 3, 2 | stopped early | 29 million | no violation seen |
| 5, 2, 1; two candidates, one restart | all states, by hash | 6,656,711 | holds |
| the same with two restarts | stopped early | 99 million | no violation seen |

The unfinished searches are weak evidence. The last, run with only one round of reports, had found nothing after 97 million states either.
So five replicas with two bad disks at once rest on the argument above and on the simulation.

Seven weakenings each fail, as they must: trust the disk, hear only a quorum, one round, no term, no floor, no barrier,
and two bad disks of three. The model checks safety with fixed membership. It takes a later lowering of the floor in one
step. Progress and changes of membership rest on the simulation and on the arguments below.

## Membership
- A removed node is not consulted, so nobody may still follow it. A report counts only if its sender knows the newest
  membership, and a replica ignores requests from a node that it knows to be out.
- A node whose promotion is in somebody's log is consulted for its term, as it may already be campaigning.
- At first its log counted towards the floor too. The simulation found that this deadlocks, in 30 runs of a batch that was stopped early:
  the best log belonged to a node that took itself for a learner, and the floor barred everyone else. Now nothing is
  proposed behind an uncommitted change, so a learner never holds a committed entry that no known voter does. A
  report that shows a change to be committed also advances the receiver's commit index.
- A group has a lineage, a hash of what `Create` wrote. A disk from before a restore is named and refused.
- `Create` on a node that should not have run it leaves an old disk and nothing worse. So a new shard needs only two
  states in the directory: while it is "creating" it has no data to lose, and after that nobody creates it.

## The simulation
`replicasim` runs the real core and store under kills, power cuts, pauses, partitions, lost and late messages, failing
disks, wipes, file-by-file rollbacks, flipped bits and changes of membership.
10,000 runs of the final rule (2,500 seeds each for 3 voters of 3 nodes, 5 of 5, 3 of 5 and 5 of 7) confirmed 21.5 million commands,
lost none, and all made progress after healing.
It catches a planted skipped fsync and a planted old disk that votes within the first few seeds. It did not find the trace above in
thousands of runs, which is the case for keeping both tools.

    go test ./internal/ledger/replica/replicasim -run UnderRandomFaults -timeout 0 -seed 100 -seeds 2500

## Not chosen: a new Raft ID at every boot
This was weighed on paper. It makes the barrier case plain Raft, but costs two or three changes of membership per group per
restart, and after a whole-cluster restart needs a forced one that Raft does not offer. Keeping the ID has one wart. The library
never lowers what a follower has acknowledged, so a leader that sees a new boot removes and re-adds it in its own memory,
with a silent stand-in holding the seat (`forgetProgress`).
