# Stranded disks could not be backed up, and an unopened restore kept its logs

*This still holds, but for which replica a backup takes, and how much of it.*

A model that tested recovery as an operator found both, before any release had them.

| what happened | cause | now |
|---|---|---|
| With no witness, a cluster went back in time and ran on. The operator put back only the latest disks. They were estranged from the store, `backup` failed, and a restore from the store lost all that only they had | A backup asked leaders alone | A group whose every voter has halted for a rollback is taken from the replica that has applied most. The backup carries the verdict, since otherwise a store that had decided more passed for the whole history, and a job could be run again |
| A restore was started beside the running cluster, and never opened. Its snapshots stayed under `logs/`, where `delete` does not reach | Only an incarnation's successor deleted its logs | The running directory ends one that has not begun ten minutes after it was first seen. It deletes the logs on the next pass, having read them again behind the tombstone |

Rejected: ending such a restore at once, which takes from the operator the status that says why it did not open. Having it delete its own logs, which fails if it is stopped first.

**The first version of that backup could save an old state, and say nothing.** A replica that read its mark before Raft had handed over its log was estranged with only its snapshot applied. With a store that answers at once, 8 restores of 8 lost an owner whom the disks had. An estranged replica now applies the rest of what it committed, and the backup waits for that: 0 of 8, and 0 of 24 with varied delays. It was found by [varying a scene's delays](../../tests-that-failed-by-chance.md#varying-the-scenes).

A disk learns that an entry is committed only with the next write. So such a backup still lacked a log's last write, until it [took the whole log](stranded-backup-lacks-the-last-write.md).

The tests are in `internal/lab/sim/stranded_test.go`.
