# A directory that costs what changes

*This still holds.*

## The problem
The feed, the register, admission and the sweeps each found their few rows by reading all of them, under the directory's one lock. A merge voided every kept status, and a scrape of the metrics asked for each job's.

## Finding what changed
| option | why not, or why |
|---|---|
| an exact index for each question | each is a second copy of a rule, and a restore rewrites versions out of order |
| **remember which rows recent commands touched** | readers keep their tests of each row, so the memory only narrows the search. A command that is not known to name its rows makes the next reader read all, so a new command is slow and not wrong |

It is in no snapshot, and replaces the index of presences. A seeded test compares both ways after every command. Jobs are also indexed by place, customer and size of archive.

| under the lock, on a busy host | `4403e50` | now |
|---|---|---|
| one job, from admission to archive, after 1,000 | 117 µs | 37 µs |
| after 100,000 | 30 ms | 18 µs |
| after a million | 433 ms | 22 µs |
| with a million machines of 500,000 owners: one leaves, for each shard | 6.7 ms | 2 µs |
| an owner's first enrollment, for the register | 5.6 ms | 2 µs |
| one invitation, which folded every name on every replica | 103 ms | 3 µs |

The first three are `go test ./internal/ledger/capacity -bench OneJobAfterMany`. Admission still reads the live jobs, at most 10,000. A piece of the register now has only the owners' totals that changed, which a restore already joined by their greatest.

## Merges
A merge changes a status only if it joins two of the job's readers.

| where the readers are kept | cost |
|---|---|
| in a blob beside the archive | a round trip a job, which for a small job is most of opening it |
| exactly, in the directory | over a byte a reader |
| **one bit each, modulo four times their number** | half a byte a reader, and at most 8 KiB. Among 5,000 owners a merge voided 4.3% of 100,000 jobs of 200 readers, where chance puts both in 0.2% |

Archives of an earlier release have no sketch, and those from before a restore may know merges that it lost. Any merge voids both kinds, as before.
Every owner reads a large job, so each merge still opens those for a status. The metrics do not need that: they ask only who is over the cap, and so many readers times the largest exposure bounds it.
For them, a merge of two opens no job that kept the default margin. A scrape asks each shard once, and keeps the few ended jobs that are over the cap. After a merge it takes 16 ms for each 100,000 jobs, once.

## What the snapshot needs
Measured with 100,000 archived jobs of 50 groups, each with its list and sketch:

| memory a job | snapshot a job | copied under the lock | written | read | under zstd |
|---|---|---|---|---|---|
| 1,476 B | 1,085 B | 29 ms | 1.0 s | 1.7 s | 258 B a job |

Jobs and lists are now stored as blocks of 512 rows, each compressed JSON, which all processors read (`BenchmarkALongHistory`, on a busy host):

| 100,000 jobs | snapshot a job | written | read |
|---|---|---|---|
| one JSON text | 1,154 B | 0.9 s | 1.7 s |
| blocks | 279 B | 1.1 s | 0.6 s |

A binary form was not built: about 200 of those bytes are hashes and the sketch, and every new field would need its own code. The memory is unchanged.
What that needs is for old jobs' records to move to the store, a customer's at a time, leaving an ID and a place, about 50 bytes. The register's whole pieces would have to follow. At the 3,000 jobs that are designed for, the table is 3 MB.

With real servers and 1,400 jobs of one group, a scrape takes 30 ms while they are open. Once they have ended their list takes 51 ms, and a merge together with the list 75 ms (`BenchmarkManyJobs`).

## What memory keeps
After a snapshot of 20,000 such jobs is read, the heap has 1,673 B for each, or 776 B once it is deleted. A table that has grown by appending had 1,875 B.

| part | bytes |
|---|---|
| the row, of which the order is 448 | 616 |
| the kept status, of which 240 repeat the terms | 512 |
| the archive's record, key and sketch | about 350 |
| the list's row | 64 |
| indexes | about 130 |

These ways were weighed by the code, and none was built, so `ledgers-memory-grows-with-history` is open.

| option | gain | why not |
|---|---|---|
| move old rows to the store | nearly all | It is the only fix. But binding, reruns, deletion, merges, restores and the sweep of leftovers all take a job that the directory lacks for one that never was. A page that the store lost would then give a second budget, or have an archive swept |
| keep old rows as the snapshot's blocks | five sixths | Commands change rows in place, through pointers, and every pass over the jobs would decode them under the lock |
| pack the status | a quarter | It needs a second list of its fields, or a decoding for each job after a merge |
| drop old jobs' status | a third | A record with none stands for one with findings, so each merge would open its archive |

## Still passes over everything
- The scan of presence reads all owners twice a second. Its census takes 6 ms at half a million. `plan` shares one census among calls.
- A submit lists all of its customer's uploads, and a new leader saves the whole register.
- Enrolling was not shown at 10,000 a second. On a host with a load of 75 it made 2,600 through two placers and 3,900 through ten. Each placer keeps 24 on their way, and more could fill a ledger's room for calls.
