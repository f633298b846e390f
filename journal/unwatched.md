# What an operator who is not watching is told

*This still holds.*

## Outdated workers

At the last upgrade twelve workers were locked out while `plan` said that the fleet was enough: their owners had been seen in the last day.

| option | why not |
|---|---|
| treat every owner as absent at an upgrade, until it beats again | It needs nobody's word. But the first few owners to upgrade would be the whole fleet, and running jobs would lift their limits toward the cap, for good |
| pass the old worker's sealed heartbeat to the ledger | That proves who it is, but keeps the old protocol's frames in the placer and the gate |
| **the placer reports the number in the old worker's hello** | |

Nothing proves that number, so it changes only what people are told: the status, the lists, a metric and `plan`. It counts for nothing against a machine that is beating.
At worst a liar makes `plan` leave out owners who are away. A laptop that has not dialled since the upgrade is still counted as seen.
Counting takes 9 ms with 400,000 outdated machines, and nothing with none.

A worker of `59ac79b` that is turned away dials again within 2 s, for ever, and each dial was a full handshake. With 12,500 machines a placer, that is about 12,000 a second.
So a placer now completes 200 a second, and refuses the rest before any cryptography. The price, by arithmetic: such a fleet takes some minutes to be counted whole,
and most lines in its workers' logs say that the placer refused them, and not why. Below about 200 a placer, each is told at once.

## Metrics

The directory's leader reads every job's status when it is scraped, as a list of jobs does. A loop that kept the figures ready would cost an idle cluster reads of its marks whether anyone looked or not.
A job that cannot be read in 5 s is counted as unread, and has its own alert, so that a dead shard cannot silence the others.

An overrun never ends, so an alert on its count would ring for ever. It compares the count with its highest value in an hour that ended four hours ago.
That also rides out a change of leader, after which the count is briefly low.

`capline backup` tells each ledger once the copy is whole. Counting the snapshots that ledgers serve would have counted a backup that filled its disk.

conda-forge's `prometheus` 2.34 has no `promtool`. Installing Debian's would start a server, so CI only unpacks it.

## Each owner's work

| option | why not |
|---|---|
| workers report their totals in heartbeats | Their own word, and gone for every machine that is off when the leader changes |
| sum the jobs' exposures on request | It loads every archive, counts a rerun's reads twice, and forgets deleted jobs |
| a counter in the kernel | Lines and a stored format there, for no promise |
| **count the reports in the transcript when a job is archived** | |

The count rides on the command that records the archive, so it is added exactly once. For 600,000 groups among 220,000 owners it takes 118 ms, off the shard's hot path, and 440 KB.
Running jobs are not in it, nor are those archived by an earlier release or after the backup that a cluster was restored from.
