# Keeping merges and revocations through a restore

*Replaced by [restore-from-the-stored-logs.md](restore-from-the-stored-logs.md).*

## The problem
A restore loaded the directory as the backup had it. Two enrollments that were merged later got two budgets again in every new job,
and a revoked owner, machine or customer worked again. The command told the operator to repeat those decisions, from memory, in the
middle of a disaster. They had been acknowledged, so this was a loss of confirmed data, and a way past the cap.

The blob store is the one thing besides the config that a restore already needs, so the decisions go there too. We call that copy the register.

## Choices
Only the chosen design was built. The others were ruled out by the case named, not by measurement.

| question | chosen | not chosen, and why |
|---|---|---|
| Who reads it? | The restored directory's leader, before it takes any call. | `capline restore`. The manual has the operator stop the old ledgers *after* that command, so they could still acknowledge a merge that it had missed. It would also need the store's credentials. Fencing the old ledgers through the store would let a rehearsal stop the real cluster. |
| What waits for the store? | Only the acknowledgement. Shards hear of the merge at the same time. | Saving first: a store that refuses writes would keep a known double owner on two budgets. |
| What is in it? | Every account, merges, and machines whose standing was ever set. | Only decisions about accounts that the backup knows. An unknown enrollment can link two known ones. And if a new operator had revoked `admin`, the restored cluster would have had no operator. |
| What names an account? | The hash of its first token. | Names or numbers. A restore gives lost ones out again, and a reissued token could then open a namesake's jobs. |
| How much is written? | What is new. A whole copy starts each leader's tenure, and follows every 1,000 pieces. | The whole each time: it is 26 MB at 220,000 owners. |
| Which incarnations count? | All, in any order. Merges add up, a revocation is final, and otherwise the later version wins. | The backup's or the config's. A second restore may use the first life's backup and config, and must keep what the second life decided. |
| Where is "saved" known? | In the directory's log. | In the leader's memory: an acknowledged merge would turn pending after each election. The backup also could not tell an empty store from a cluster with no register. |

An inherited ruling keeps its own version, and the directory's version moves past it, as a Lamport clock does. That broke an older shortcut.
When a salvaged shard was ahead of its directory, the restore gave every machine a new version so that the feed would send them all. A
suspension in the register would then have looked older than "active". The feed now has marks of its own for that.

A folder store is created if it is absent, so a missing mount looks like an empty register. The cluster therefore stays closed if the register
ends before the version that the backup knows, or has a gap. `--register-lost` is the way out.

## Reissued tokens
The new token's hash replaces the old in the same account, and is a fact in the register like any other. An operator who replaces their own
token may lose the reply, and the retry is then refused, so the client repeats it under the new token. If the outcome stays unknown, the command prints the token anyway.

The first release skips a command that it does not know, and would have gone on accepting the leaked token. So a reissue is an entry of
version 2, at which that release stops, and it is refused while any such ledger answers. The "saved" mark is left at version 1, since skipping it costs nothing.

## Measured
On 6 cores of a host with a load average of 65 to 110, three ledgers, a folder store and 220,000 owners.

| | first release | with the register |
|---|---|---|
| a merge is acknowledged, mean of 1,200, two runs (`BenchmarkCalls/merge`) | 22.7 and 24.8 ms | 28.5 and 29.8 ms |
| a `capline owners merge` begun as the directory's leader is stopped, once | | 0.44 s |
| from starting the restored ledgers to the first answer, with all 220,000 missing from the backup, once | | 6.1 s |
| the directory is held while new facts are found, and all facts, with 400,000 machines too | | 4.4 and 37 ms |

On S3 a merge also waits for one small upload, beside its wait for the shards. That was not measured.

By hand, a cluster of the first release was backed up, made a merge and a revocation, was upgraded one ledger at a time, and was restored
from that backup. It had both.

## Jobs and deletions
A restore cancelled a job that had finished since the backup, and forgot one submitted since, though both archives were in the store.
It also brought deleted jobs back.

| option | verdict |
|---|---|
| list `archives/` and load each | finds no job's customer or name, no deletion, and no input without an archive. It loads every archive before the cluster opens |
| record archives in the register | misses one that was written just before the ledgers stopped, and those of a release that recorded none |
| hold the shards' feed until the register has each new job | a register that is down would then delay revocations |
| **record each job before it opens, then its archive and its deletion; and list `archives/ID` only for jobs with no archive on record** | built |

A new job waits in a list of its own, and joins the bindings when `Saved` reaches it, so neither the feed nor any read knows of the wait.
One job can have several archives after several restores. The one with the most grants and results wins, also against the backup's own copy.
Otherwise a restore from an old backup would spoil a later restore from a newer one.

The first version noted every `Archive` command for the register. The replay of released logs caught it: their snapshots no longer matched.

## What is left
- The loss of the register's last pieces cannot be seen, if they are newer than the backup.
- An invitation does not wait for the store, because a failed call would lose its token and use up its name. The next acknowledged decision covers it.
- Each restore leaves one more whole copy in the store. Removing the older ones would let a rehearsal remove the real cluster's.
