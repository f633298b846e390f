# The store's word is checked later

*This still holds.*

## The problem

SeaweedFS confirms writes that it has not synced. With the store taken back by one job, `73d01d6` lost results that it had shown, refused a colleague's
next submit since the list was gone too, and called the cluster whole. No client can see a sync, so no trial can refuse such a store.

## Options

Only the last was built. The others fell to argument.

| option | why not |
|---|---|
| keep an ended job in its shard for ten more minutes | It holds the job's memory on every replica, and does nothing for lists, charges or the register. |
| put the copies through a Raft log | An archive of gigabytes would be written three or five times, and again in each snapshot. |
| copies on two disks, and a record of each deletion beside them | A record must last until every ledger has seen it, must be ordered against later writes with no shared clock, and is missing on a disk from an old snapshot. |
| **copies on two disks, and the directory is asked before one is written back** | Chosen. The directory already knows every deletion for good, and its barrier fails in an incarnation that has ended. So one question does all three jobs. |

`internal/ledger/escrow` is a `blob.Store` around another, so the code that writes archives, lists, charges, claims and the register did not change. It copies folders by name, and `keys/` is not among them.

- **A write** goes to a draft on the ledger's disk, then to the store, and only then is synced here and on a second ledger. A copy that came first would look like a loss, and be written beside the original.
- **A read that fails, and a listing,** ask every ledger. Two have each copy, so all answers but one are enough, and a frozen ledger costs 100 ms.
- **Ages are kept in memory.** A restart makes the wait longer, and no clock can make it shorter.
- **A loss is sought by sample:** the newest blob, the last sample's newest and one other every 5 s, and all of them after a miss or a start. Asking for each as often would be 120 requests a blob.
- **Deletions** are made again. The sweeps for deleted jobs' blobs and ended jobs' keys go by the store alone, and never stop.
- **Cells** cannot be copied, since they change. The directory's leader raises the register's two again every 30 s, and puts back tombstones. A note under `archives/ended/` says which incarnations had one, so that a later one is never taken for an earlier.

## Costs

`go test ./internal/ledger/escrow -bench Put`, once, on a busy machine, with the store and all ledgers on one disk and no network:

| blob | bare | with copies |
|---|---|---|
| 4 KiB | 2.0 ms | 7.2 ms |
| 64 MiB | 75 ms | 378 ms |

Each blob is read from the store once or twice more. An archive is read once less, since its writer now checks it from its own copy.
Nothing on the path of a task changed. Each ledger is asked about each list that is created, so that cost grows with their number.

A small archive still goes to S3 in parts, which takes six requests. Its size is now known beforehand, so one would do.

## What went wrong

- **Two holders can keep a copy alive for ever.** One releases it, the other sees that it is alone and hands it back. So a check waits for the youngest copy, and releases all.
- **Two holders of different bytes take turns to write them,** since a piece of the register is sealed afresh by each leader. A blob that matches any holder's copy now counts as found.
- **The guess that a loss looks like a missing blob was wrong.** With SeaweedFS's whole folder taken back, the cluster mended the store by itself. With only its volumes taken back it kept the names, and
  reads ended in `unexpected EOF`, the marks' too. So any failed read puts a blob in doubt. A cluster without its marks must be restored, which would have left the copies behind, so a salvage now takes them along. After that the results were the same, and the documents known.

## What a second reading found

Each has a test that failed first: in `escrow/sick_ledger_test.go`, `escrow/escrow_test.go` or `sim/lost_deletions_test.go`.

| hole | rule now |
|---|---|
| A leader whose disk took no copy failed every list, claim, piece and archive, and kept the lead. | It streams the blob to the store, and from there to two others. Giving up the lead was weighed and not built: nothing tells it when an archive of unknown size would fit, and each return of the lead would cut off its heir's archive. |
| A copy could take the last of the room that the log needs. | It leaves as much as it takes, up to 1 GiB. A fixed reserve would refuse a claim of 32 bytes. |
| A refused connection counted among "all answers but one". With one holder down, the other had 100 ms, after which a lost blob was missing, and could be created anew. | Only answers count. |
| [The recorder](recorder.md#cursors-shared-data-zones-and-salvages) read results as damaged while both their holders were cut off. | A blob that was surely written is called lost only if no two ledgers that are apart are unheard. The test is in `sim/large_results_test.go`. |
| A holder that could not reach the store took each failed read for a loss, and renewed both copies every 5 s for ever. | A failed read is a loss only if the store answers for another name. |
| A ledger that took a copy drop by drop held up the write, beside a sound one. | One more is offered it after 30 s. |
| A removed ledger kept its copies where no deletion reached. | It removes those that it has handed over. |
| A salvage that was started by mistake wrote pieces of the register into the running cluster's store. | Nothing is written back before the earlier incarnations are ended. |
| `lost+found` in the folder kept the ledger from starting, and other files there were deleted. | It touches only the names that it makes. |
| The guess that deletions needed nothing new was wrong. A key that came back stayed while its job awaited its archive, and for ever if its incarnation had none at a restore. | A shard destroys its ended jobs' keys every 30 s, and a restore supersedes every incarnation that has marks. |
| One slow request put off every recheck of archives for up to an hour, while the status named a job that was mended or deleted. | Each archive rests by how long it was read. |

## A mended blob hid the others

The simulator's store that loses its last writes still lacked one after a minute, in about one run of 40. A ledger sought a loss by its newest copy, which a reader or the other
holder could have had written back first. The rest then waited for the random sample, or for their last check. Nothing was lost, but a backup's restore in those minutes would have lacked them.

| option | cost |
|---|---|
| tell every ledger of each write-back | A new question. A ledger that shares no mended blob gains nothing, since its own newest still shows the loss. |
| check all copies after each renewal, which already reaches both holders | One blob that the store will not take is renewed every 5 s, so all others would be read as often. |
| **the same, at most once in 30 s** | Chosen. A second loss within that time can wait as long. |

## Charges that were found, and never copied

In one of ten recorded runs a rerun stood still until a restore ended it. The store was failing as its charges were written, and lost them two seconds later. No ledger had a copy:
a write that fails after the store has taken it makes none, and the next try took a blob that it found for one that was kept.
A rerun, and the deletion of one, now have such a blob copied first. Making it again from the archive would not do, since a deleted run has none. Plain reads make no copy.

## What is left

- A holder that comes back empty answers that it has nothing. For the 30 s until it is given the copy again, the other holder has 100 ms to answer.
- Input and job keys are not copied. A job that loses them stands still, and names the store.
- A store that loses a mark altogether, as in the first minutes of a cluster or a restore, stops the cluster. Until it is restored nothing puts back a tombstone that was lost with it.
- A restore from an ordinary backup has no copies, so it loses what the store lost just before.
- A ledger that was away can write back a superseded record of charges, or the list of an upload that was abandoned. Neither changes an answer, unless a restore follows and counts that list as sent.
- A part of a list has no copy if the store's answer was lost and the customer then sent other bytes for it. Copying what the store has would also copy damage, and undo its repair.

## A lost blob, while two ledgers are dead

Only a copy's holders heard of it. So while two ledgers were dead, or one was and another had restarted, every lost blob read as unavailable, however old. Only the last option was built.

| option | why not, or why |
|---|---|
| log each copy's holders and release in the directory (a model's study) | A commit for each segment of large results |
| tell a majority of each write | A write would need more ledgers than it does, and a restart forgets it |
| remember each census, and ask the reader how old its blob is | A running job's segments have no date that the directory knows |
| a receipt in the store | It goes with whatever took the blob, and doubles the objects |
| **note each release on every ledger's disk** | The release already reaches them all. An old or empty disk has only fewer notes, which costs the answer and nothing else |

A key that is written again has copies again, so its writer, and then each holder, has the notes struck out everywhere. Segments are never written again, and have a file of their own that no write reads.
A blob still reads as unavailable if no ledger that answers saw its release: it is recent, or was released before their disks or this release. The dead may then truly have it.
