# Making a job's secret end with the job

*This still holds.*

## The problem
A job's secret was wrapped under a key that follows from the cluster secret. So a ledger's config opened an ended job's documents from
a backup, from an idle log segment, or from a recorded `prepare` call. A recording of replies to machines gave the groups' keys in the same way.

## At rest
| option | verdict |
|---|---|
| compact the logs when a job ends, and strip backups | misses stopped ledgers, old disks and freed blocks, and rewrites a large shard for each job |
| keep secrets only in the ledgers' memory | a restart of every ledger would need every customer |
| a key file for each job on each ledger | needs its own replication and catch-up, and a stopped ledger keeps its file |
| **a random key for each job, in the blob store** | built. One delete makes every copy useless |

The others were reasoned through. The wrapping key mixes the job's key with the cluster secret, so the store alone still opens nothing.
Each attempt to submit writes its key under a new name, or a slow repeat could replace the key of the attempt that was bound.

The shard's leader destroys the key when it sees the job end, beside the archiving and not after it. In a bucket with versions a plain
delete only hides an object, so `DeletePrefix` removes each version by its ID. Listing versions would need a call that some stores lack.

A restore first destroyed all earlier keys as it opened. A rehearsal on the real store would then have stopped every running job. Now an
incarnation with keys rewrites a pulse every 5 s, and a restored one waits for 20 s without any. A [challenge](idle-writes.md) has since replaced the pulse.

## In transit
A call whose request type holds a `Secret` is sealed again, to a key that the directory's leader keeps in memory for five minutes.
Going by the type means that a new call cannot forget. A caller fetches that key when it has none or the ledger no longer has it.

A reply to a machine is sealed under X25519 between the worker's process and the ledger's, mixed with the machine's secret. Each message carries
its sender's public key, so there is no handshake and no state that a failover could lose. `BenchmarkReply`, for 400 bytes, once, on a busy host:

| | µs |
|---|---|
| the ledger agrees for every reply | 109 |
| the ledger keeps the agreement for 7.5 to 10 minutes | 0.6 |
| the machine opens a reply, deriving the cipher each time | 8 |

By those figures 40,000 machines that use five ledgers cost 42 ms of agreement a second in all, or 1.2 µs a grant at 35,000 grants a second.
The worker's key lasts as long as its process. Rotating it would strand a request that is sent again after a long outage.

## What is left
Jobs from before job keys stay open to the backups and recordings of their time. A copy of `keys/` undoes the protection of the jobs in it.
Go does not zero freed memory, so nothing is claimed against a dump of a ledger's process.
