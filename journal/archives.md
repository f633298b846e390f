# Moving ended jobs out of the ledger

*This still holds.*

## The problem
Ledger memory must follow the running jobs only. Yet an ended job must stay readable and auditable, must report merges
that come later, and must never fail or flicker for a customer who is reading it while it moves.

## The order of steps
The shard's leader writes the job, sealed, reads it back and loads it. Another ledger then reads it to its end, because a writer
with a private folder finds its own archive there: 4 of 4 jobs were lost that way. That reader only checks the seal, so it needs no room
for the job. Only then does the directory record it, and only
that record makes the shard drop the job. A read that finds the job gone from its shard asks the directory again, which
by then must know why.

Each attempt writes under a random key. With one key for each job, a deposed leader's slow write could have replaced an
archive that was already verified and recorded. The first record stands, and the loser deletes its own blob. An attempt
that dies between writing and recording leaves a blob behind until the job is deleted.

An archive is never rewritten. It is loaded into the same type that a shard runs, and later merges are applied on load,
so overruns and dependent tasks of ended jobs come from the code that finds them in running ones.

## Listing without loading
The directory keeps each archived job's last status, and uses it while no merge has come since. After a merge each
archive is loaded once and its new status is remembered. With 300 archived jobs of 500 groups (host load about 200),
listing took 15 ms, a merge's dry run 73 ms with every archive loaded, and listing after that merge 59 ms. Large
archives take longer, and a job that is not read within 5 s is listed with that as its problem.

Over those 300 jobs each ledger's heap grew by 42 KB a job, which looked like a leak. A heap profile put it in Raft
entries that had not been compacted yet. The directory's bindings were 142 KB in all.

## The cache
Archives are read at their shard's leader, which spreads them over the nodes. Loaded ones share an estimated 1.5 GiB on
each node, and leave when nobody has read them for 15 to 45 s.

Plain LRU is at its worst in just the expected case: more downloads at once than fit, each paging through one job. Every
page evicts a job that is about to be wanted. So an archive that was read in the last 2 s is not evicted, and later
downloads wait their turn, for at most 30 s each.

| 12 downloads of 20 pages, room for 3, simulated clock | loads |
|---|---|
| LRU (`archiveBusy` set to 0), three runs | 197, 188, 192 |
| **recently read archives stay** | 12 |

A load goes on when its caller times out, so a retry finds it done and a job of any size is read in the end.

## Uploads that are never submitted
They used to stay for ever. Three ways to remove them were weighed, and only the last was built.

| design | verdict |
|---|---|
| list `jobs/`, and remove old blobs of jobs that the directory does not know | A trial restore beside the real cluster would delete the real one's input. It also lists every pack. |
| a note for each ticket; look in the directory, then delete | A submit can pass its check of the packs, and be bound, just as they go. |
| **a note for each ticket, under the incarnation; commit the job as deleted, then delete** | The log orders the submit and the removal, and the existing purge finishes the work after a crash. |

A customer who comes back after that is told so once, and the next `submit` starts a new job.
