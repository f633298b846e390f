# Machines prove a rollback

*Partly replaced by [witness-choice.md](witness-choice.md).*

## The problem
Ledgers and store that went back together dealt a job again, and one owner got 141 groups against a cap of 100. Restoring one host does that.
[bug-k4.md](bugs/ledgers/k4.md) called it unfixable, on two grounds. Volunteers' word could stop a sound cluster: not if it is the cluster's own word, under a MAC.
And an owner who wants more stays silent: it can, but the others do not, and the shard can wait for them.

## What is the evidence

| option | why, or why not |
|---|---|
| the log's term and index | A log that went back uses both again, so the evidence expires within seconds. |
| **the machine's highest spent number** | Chosen. The kernel has it already, and only that machine's own requests raise it. |
| a signature | Nobody but a ledger checks it, so a MAC does. |

A stamp is HMAC-SHA-256, cut to 16 bytes. `go test ./internal/ledger/custody -bench 'Stamp|ReleaseOfOne'`, best of 31 short runs on a busy AMD EPYC:

| | time | allocations |
|---|---|---|
| one stamp | 197 ns | 0 |
| sealing a reply of one grant, without and with it | 568 and 760 ns | |

That is 0.2 µs a reply, however many grants it has, and outside the shard's serial steps. A stamp is checked only if it is above the kernel's number.
A reply grows by 16 bytes, and a letter or a bid by 24.

## Who judges
The prototype had the leader compare, and propose that all jobs be cancelled, since a deposed leader's entry never commits. But a leader can look at an old state,
be paused, win a later term, and only then propose. So the entry holds the number, and the kernel compares as it applies. `model/stamps.pml` fails with `LEADER_JUDGES`.

Cancelling was also too little. Other shards went on, and an archived job could be run again although a rerun of it had been lost. Now the verdict stops the kernel, goes to the directory with
the shard's poll, and to the other shards with the feed. The directory marks each job's provenance, which the register already keeps. So a restore from a backup that is older than the verdict
learns it, and jobs from after the restore are not marked. The mark also voids releases: a `delete` during the muster takes a job for unread.

## The wait

| option | result |
|---|---|
| none | A cheat who came first got 149 groups, in the prototype. |
| a flat wait | Every restart pays all of it. |
| count owners whose letters arrive | Idle machines write none while their placer stays up, so a restart of the ledgers would wait the whole minute. One placer could end the wait with old letters (`ANY_CALL`). And a letter that was sealed before the last stamp came raises the number past it (`EARLY_TURNS`). Not built: the model refutes it. |
| **a call with a random number, answered outside the lanes** | Chosen. It costs two frames for each machine and shard. Meanwhile requests wait at the placers, and the policy's clock stands. |

From the start of the servers to the end of a small job, with five workers on loopback; the middle of three runs:

| what was down | `73d01d6` | with the muster |
|---|---|---|
| ledgers, for 1 s | 0.6 s | 0.8 s |
| all servers, for 1 s | 0.9 s | 0.9 s |
| all servers, for 20 s | 1.1 s | 1.4 s |

It was not measured on a large fleet. A fleet of which under half is there, and under 256 owners, waits the minute, and no result is accepted meanwhile.

**A shard that never dealt cannot skip it.** That is just the state to which the bug's script goes back. A new cluster does not wait, since its directory knows no owner.

**An election must not wait.** Judging by a ledger's own links alone would make every restart of one ledger a cold start, since it takes its leads back at once. So a cold replica asks the others,
and is excused by one that is warm, once it has applied as far as that one. Without that last condition, a ledger that the rollback had spared would vouch for two that it had not.

## The worker's disk
A sync for each reply would cost a busy volunteer dozens a second. Any stamp from after the rollback's moment is proof, so the worker saves at once, and then at most once a second.
It also keeps the stamps of four earlier incarnations. Without those, going back to before a restore was unseen.

## What went wrong
- With no owner known, the muster ended as the first placer linked. Idle machines at the second never heard the call, and their standing bids would have voided their stamps. The test of a forgotten machine failed in one run of two.
  Now a placer that had lost every ledger calls its machines anyway.
- The stamp's number was first a varint. Letters with the same reports then differed by a byte, which the independent check of lengths refused. It has a fixed width.
- The simulator's planted bug of keys that leave before their commit no longer ended in its own failure within the test's time. Its replies have early stamps, so that bug now also turns stamps off.
- The first plan served letters during the wait, as the prototype did. That is `EARLY_TURNS`.

## What a second reading found
A model that had written none of this read it for holes, and a test showed each.

| hole | options | cost |
|---|---|---|
| A ledger that resumed from a snapshot began its muster only as its dead links closed, which can take 15 s. Until then it dealt through new links, and excused cold replicas. | A muster for each new link would make every placer's restart one. Chosen: a new link, and an answer to a cold replica, wait for a word on an old link. | Up to two pulses, 0.5 s, for each |
| A rerun went to a shard that `cluster add` had made. After a rollback to before that, no shard was left to judge its stamps. | A stamp on heartbeats would need new fields, and would come too late for the muster. Chosen: a machine whose first stamp from a shard is its highest shard's so far also spends a number at shard 1. | At most one letter for each shard in a machine's life, and about 3 of 20 in a random order |

## A copy from just before a restore
That reading found a third hole. Such a copy lacks no stamp of its own incarnation. In the simulator it served again, and a rerun was not charged for one that the restored cluster had run.
The evidence must come from the restored cluster. Only the last option was built; the others fell to these cases.

| option | why, or why not |
|---|---|
| a MAC over the life's number, which stops any lower life | The restore after the verdict claims its life in the store that went back. Only the clock orders it after the lost life, so one wrong clock would let any machine stop every later restore. |
| on request, a proof that the machine's last incarnation has ended | A cheat would ask the copy, which answers calls during its muster, for the end of the true cluster. |
| proofs for the directory's `Superseded` | It lists whatever had marks or keys, and so perhaps a later restore that had yet to claim its life. |
| proofs for `Unended` | It has only the last to run. Machines that slept through the first of two restores would prove nothing. |
| **proofs for all that had a tombstone before the life was claimed** | Chosen. Incarnations are random, so no proof names one that is restored later, on any store or by any release. |

A proof is 16 bytes derived from the cluster secret, the ended incarnation and a rehearsal's salt. It comes with the enrollment, which every machine repeats after a restore.
The worker keeps all that it gets, about 100 bytes of JSON for each restore. In an incarnation that has ended it shows the proof as a stamp with the highest number, so letters, the muster and the kernel are unchanged.
`model/stamps.pml` does not cover it.

The cost, for which this was first left undone: after a plain restore that opens on a copy of the store by mistake, any machine that passed through can stop the real cluster, and no earlier upload can be run again.
That is accepted. A plain restore is always a true one, placers already follow it, and it may have run those uploads again.

## A rerun on an idle shard
The recorder saw an idle shard deal for 0.3 s before another's verdict. In the simulator, with that other shard's mark delayed for 30 s, a rerun got all 8 of its keys without the charges of one that was lost.
Only the last option was built.

| option | why, or why not |
|---|---|
| every run of an upload goes to one shard | That shard may lack the room, and the logged command would need a new field. |
| no muster ends until all have | It is the whole fix. But one shard with no leader after a cold start would hold every job. |
| refuse a rerun during a muster | A customer's patience can be shorter than the minute. |
| **a rerun gets its charges only once every shard says that its muster is over** | Chosen. It deals nothing without them, and no format changes. |

It costs each rerun one read at every shard, and none starts while any shard has no leader. A failed try is repeated after 5 s, with a warning in the log.

## No muster ends until all have
That choice was too narrow, in two ways. A job whose cancel and rerun were lost had started already, and got 8 keys of 8 in the simulator.
And the recorder saw 144 keys leave in 0.2 s, from what seemed a shard with witnesses. We first suspected the stamps.
In fact the job had opened on shard 1 in the lost history, and its customer's repeat opened it again on shard 7, which had lost nothing. It had a whole new budget there.

| option | why, or why not |
|---|---|
| every run of an upload goes to one shard | The directory forgets that shard with the rest. A shard that follows from the job's ID could not be chosen for its room or health. |
| wait for the other shards, but only for the minute | A shard that is down would then let an owner pass the cap, with no cheating placer. |
| **wait for every shard, without limit** | Chosen. |

So after a cold start a shard with no leader holds every job, and the status says why. A shard that dies while the others are warm holds nothing.
A warm shard answers a cold one only once a placer has spoken on an old link, which adds up to 0.5 s to a cold start. A cluster that knows no owner asks nobody.
Reruns keep their own wait, since a ledger that the rollback spared holds no muster.

## What is left
[The guarantees](../docs/guarantees.md#machines-prove-a-rollback) list what is unseen. Two of those could be narrowed:
- A list that went back with the store is known only to profiles that have a copy. They could publish it again, but a colleague who submits first would still pass. Refusing every customer's next submit would make `--fresh-budget` a habit.
- A restore before the verdict hides it. A restored shard rightly lacks numbers, so old stamps cannot count there. A salvage that lets jobs go on must keep the stamps' key with the kernels' numbers. Workers go on showing their stamps to a new incarnation, so that needs no new worker.
