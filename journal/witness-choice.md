# Where the choice of a witness is kept, and when one counts

*This still holds.*

## The problem

Ledgers that go back in time together with their store have the bytes of ledgers that were only switched off. Five known issues followed from that.
A model's study of `525c1981` found that any fix must consult something that did not go back, or need no history:

| option | verdict of the study |
|---|---|
| a witness on every commit | Chosen. With a store that takes 20 ms, the median commit went from 27 to 47 ms on real work, and from about 48 to 87 ms at capacity |
| secrets only in memory, or the customer as witness | A customer who was not watching sees both worlds alike, a resumed host still has the secret, and every power cut would need every customer |
| allowances for downtime | They would spend budgets after every sound outage |
| each owner's groups fixed by the seed | It needs no history, and 3,350 owners in place of 803 |

The write itself is in [witness-in-the-commit.md](witness-in-the-commit.md). This is about the setting, which is state too, and so goes back with everything else.

## Where the choice is kept

| option | why it lost, or won |
|---|---|
| in the layout, like mirrors | A witness that is down stops every commit, so it could never be replaced |
| in the configs alone | Each change would need an edit and a restart on every host. A host that was missed, or the safe copy, brings a dropped witness back |
| one cell in the store, by compare-and-swap | A cell holds 120 bytes, which is less than many a URL |
| **a numbered record in each data folder and in the store, with the first in the config** | The highest number wins and heals the others. A blob that can be created only once, `witness-after-N`, decides between two changes. It has a MAC, so whoever can write to the store cannot drop the witness |

The marks carry the number, so a ledger that missed a change cannot lead. That spares the start any wait for the store's record.

No place helps if all go back together, so there are three cases:

| the cluster goes back to when it had | what shows it |
|---|---|
| the present witness | its marks |
| a former witness | That one saw nothing of the lost time, so its marks agree with the logs. It is therefore *released* at the change, and stops whoever comes back to it. One that was down is tried until it returns, at least once a minute |
| none | Nothing on any server names the witness. The cluster musters, as one with none does. The operator's profile has a note of the change, by which `cluster status` says so, and to name the witness again stops the cluster |

A former witness is released group by group, as each takes up the new choice. To wait for all would leave it believable for as long as one shard had no leader, and the directory's release alone stops a cluster that goes back.

**Left:** a witness that is down at its replacement, and returns only after a rollback to before that. It then agrees with the ledgers, as it would if they had merely waited for it.

## When a witness counts

- **A first witness counts at once, but ends no muster that is under way.** Otherwise to name one would be a way round the muster of a cluster that has just been put back. The directory logs the cold start before the choice is made.
- **One that is empty, or follows one that could not be read,** makes each log unproven. So does a catch-up or a healed mark with no witness. A drop of an unreadable witness is treated as a replacement, or it would be the quiet way out of a rollback.
- **No change hides a rollback.** It is refused while the present witness has more than the store.

For an unproven log there were two ways to hold dealing:

| option | |
|---|---|
| each group holds itself, and the directory's leader remembers the reports | No stored format changes. But a new leader would release the other shards until the unproven one had polled, and would forget the operator's word |
| **the directory's log takes the reports, the end of the musters, and the word** | Chosen. A group is proved as soon as the directory has its report |

`vouch` ends an ordinary muster at once. It must not end this one, or a cheat who comes first is dealt on the word of a mistaken operator.
The groups of one recovery report over a second or two, so an early `vouch` stands for the later reports, until some group reports twice.

## A former witness that proves a rollback

A cluster can run on from a rollback without its witness: it has forgotten it, or the operator dropped it while it was down, and vouched. The logs then soon pass the witness's marks in terms and in entries, so positions show nothing.

| the witness | what proves the rollback |
|---|---|
| was forgotten | Its marks have the number of a choice that is not among the cluster's own, which each choice lists. To ask only for a *later* number missed a cluster that had made another choice since |
| was left unread | Its mark is past `Left`, the log's last index when it left. The first candidate under the new choice puts that in the mark with which it fences, and its log has all that was confirmed |

Options for `Left` that lost, by argument: the store's marks as the change read them accuse a sound cluster if other ledgers still reach the witness for a moment. A note taken after the change misses a short lost history, and the stored log is collected within minutes.
A mark has room for one index. After a second witness is left unread, the first is judged by that later index, which accuses nobody wrongly and can miss a short loss.

The verdict goes in the directory's log, as a machine's does, and the witness is left untouched for the latest disks. To take the witness up and let the logs halt at it works only while they are still behind it.

## The directory's first call

A log that is behind its witness elects nobody. But the directory may have written nothing in the lost time, and would then take calls beside a shard that has stopped.
To wait for every shard's leader is the bug `leaderless-shard-holds-every-job`. So the directory compares each group's two marks, which takes two reads a group at each start, and no leader.

## Refusing a place

`init` contacts no server, so it goes by names. Across hosts it refuses every folder, though one on a file server would do: nothing tells that from a ledger's own disk on the machine where `init` runs.
`cluster witness` has each ledger try the place with its own credentials, and refuses one that holds the cluster's identity, which catches the store under another name.

## How it is checked

The recorder's rewind under a witness does not fork the record: every machine forgets its stamps, no key or answer may come, and the latest disks are then put back. So no check has an exception for it.
`scripts/record-planted` builds the servers with a witness that is never asked, a hole in a stored log that is called whole, and a catch-up that needs no `vouch`. The checker names each.
A first plant in the stored log, a scrubber that never asks for a snapshot, was missed in a run whose logs were lost at its start: the cluster became whole all the same.

## What I got wrong

- A released witness first made calls fail as `unavailable`, so clients waited for twenty minutes. The same halt is normal for a second after a start on old configs, so it becomes `rolled_back` only once two comparisons with the store and the peers have found no later choice.
- I first released every group as soon as the directory had changed. On SeaweedFS I then named the same bucket with other credentials, and the release took the marks of the shards that were a moment late, so the cluster asked for `vouch`.
- Three scenes hung, and I suspected the waived muster. They had four owners online for a job that needed every read of exactly four, beside nine who were away. With six they pass.
