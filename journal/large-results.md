# Large results

*This still holds.*

A group's result could have 16 KiB, and stayed in every replica's memory. The text of a four-page PDF failed, and so did a family's embeddings.
Three million embeddings of 1,536 bytes are 4.6 GB, on each ledger.

Now a module with fields and lines of over 255 bytes has *large* results. The kernel keeps a stub of 199 bytes a group, and the records go to the blob store.

Every figure here is from one 32-core host at a load of 50 to 260, and is one run unless a range is given. Trust the bytes, the CPU seconds less, and the wall times least.

## The bound

`large-results` has 5.5 GB of results, and a floor of 59 s. Two owners send each, so the leaders must decrypt and hash 190 MB/s, and the store and two disks must each take 93 MB/s.
The cryptography is about half a core. The disks are the limit: at least twice the results' bytes are written on ledgers.

## Through the log, or beside it

`experiments/large-results/through-the-log.patch` puts the deciding report's records in its entry, answers at once, and writes segments a second later.
It was made from the design that won, once that worked, and is its own design's best case. A real one must also keep those bytes in snapshots, serve reads from them, and have a new leader write them out.

A tenth of the drill, with no fault, and 550 MB of results (`measure.py`):

| | time, with a floor of 59.0 s | ledgers' CPU | a ledger's peak | written to ledgers' disks | writes to the store |
|---|---|---|---|---|---|
| beside the log | 68.0 s | 41.1 s | 402 MiB | 1,473 MB | 1,252 |
| through it | 65.9 s | 44.9 s | 447 MiB | 3,266 MB | 905 |

The times do not differ by more than two runs of one build did. The log writes 2.2 times the bytes, since three replicas take them and two copies must still wait ten minutes for the store's later read.
With five replicas it would be worse, and every small job of the shard would share those entries. So they go beside it. The price is that a deciding letter waits for a round, a write to the store and a sync.

With its leader killed, the tenth took 65, 66 and 73 s, or 1.10 to 1.24 times its floor, in 400 MiB a ledger.

The whole drill passed all three times that it was run, on a host at a load of 400 to 900:

| disks | cores that it got | time, with a floor of 61.3 s | a ledger's peak | CPU s: ledgers, placers, fleet |
|---|---|---|---|---|
| one, shared | 2.5 | 388 s | 723 MiB | 273, 100, 581 |
| memory | 7 | 105.5 s, or 1.72 times | 715 MiB | 156, 66, 524 |
| memory | 8 | 94.2 s, or 1.54 times | 730 MiB | 154, 65, 531 |

**1.5 times has not been shown at full size.** By these figures it takes about nine cores, of which the simulated fleet's sandboxes use six, and a disk that takes 180 MB/s.
At a tenth, 30% of the ledgers' CPU is system calls and 9% SHA-256, and no other function has more.
On a quiet host `bf5de31c` was interrupted three times, 170 s after each start, with its clock at 92, 86 and 84 s. Nothing kept shows whether the jobs had ended, and nothing was checked.

## Whose bytes are stored

| option | stored | against it |
|---|---|---|
| every reporter's | twice the results, and all lies | a liar fills the store |
| the first reporter's | once, and each lie that comes first | the same, and segments need collecting |
| **the one that completes a quorum** | once | the leader must know beforehand which that is |
| the first's, and the second sends only a keyed digest | as the first's, with half the upload | the ledger must read the first's records back to check it |

Only the third was built. Every voter sends everything, and the leader hashes it, so a digest that was merely learned is no vote.

The kernel alone cannot say which report will decide, since the other vote may be in an entry that has yet to apply. So the leader also keeps a *ballot* for each result that it has hashed.
My first plan gave the location to the report that had the records stored. That fails when the earlier vote is the slower one, as when its letter waits for another segment: it then decides, with no location.
So the location is looked up as the entry is written. The kernel still refuses to hear a report that would decide without one, so a mistake here costs time and no result.

Two owners who hold a task's cards could send pairs of lies and never let them count. So an enrollment can have only one result of a task stored under a leader.

## Chunks are letters

A new kind of frame would have needed routes, limits and retries in placers. A report with a chunk needs none: it is sealed, checked against its group's stamp and repeated as any letter is, and the reply says where to go on.
The price is one letter of at most 1 MiB for each round trip and commit. A group of 64 MiB took about 30 s on a link of 30 to 100 Mbit/s, while a job of small results went on through the same machines.
Records of up to 1 MB also came through links of 0.25 to 2 Mbit/s, beside liars, replays and a placer's death. The policy does not count an upload in a task's time, so those runs read each group 2.3 times in place of 2, and 4.95 in place of 4.

A letter waits for the store for at most a second. Otherwise a store that refuses one folder would keep machines from every job of the shard.

## Reading

Cards are drawn at random from a window, so neighbouring groups lie in different segments, and a page in the groups' order would cost a request for each.
The transcript already has every verdict in order, which is nearly the segments' order. So readers page by a place in it, at no cost in memory. That place is also the cursor of `--since`, which thus works on small results, and on every earlier release's archives.

A million embeddings of 384 numbers, which are 1.6 GB in the store and 4.7 GB as JSON Lines (`read.sh`), as first built:

| | time | the command's CPU | its memory |
|---|---|---|---|
| all, in the input's order, to a pipe or to nothing | 17 to 35 s | 63 to 71 s | 300 to 510 MiB |
| the same to a file, as JSON Lines and as CSV | 20 to 36 s, and 48 to 56 s | 72 to 79 s | |
| `--since start`, with no rows written | 10 s | 58 s | 460 MiB |
| the last 78,705 rows | 1.1 s | 5.1 s | |
| the last 6,150 | 0.3 s | 0.6 s | |

The command got two to four cores of the busy host, so these are 85 to 270 MB/s. 300 MB/s needed 4.3 such cores. Printing the numbers is 44% of the CPU, and opening the records 8%.
Opening pages side by side, in place of each on all cores in turn, took 21 to 25 s against 26 to 27 in three runs in turn, and 170 MiB more. Other runs did not tell them apart.

Then, on 300,000 embeddings, with the same bytes out (`scripts/read-embeddings` makes such a job):

| change | before | after |
|---|---|---|
| Numbers from 2^-13 to 8 are printed by exact 64-bit arithmetic, and not by `strconv` | 8.7 CPU s of the command's 19.4 | 2.1 of 12.5 |
| A file is hashed on another core as it is written, and synced every 250 ms | 1.2 s of hashing and the whole sync came after the last row | its own gain was lost in the host's noise |

`TestNumbersArePrintedAsStrconvDoes -number-step 1` compares all 134 million of those float32s with `strconv`.
No other function now takes a tenth of the CPU. 300 MB/s needs 2.6 cores of the busy host. The command got 1.9, and wrote 400,000 at 216 MB/s to a pipe and 204 to a file, in 335 MiB.
`GOGC=300` saved an eighth of the CPU for twice the memory, and was left.

### Three million

They are 4.7 GB in the store and 14.2 GB as text. What no reader can avoid takes about 40 CPU s of the busy host: 15 to print, 12 in system calls, and 12 in TLS, the reply's seal, SHA-256 and AES-SIV.
So the roofline is 350 MB/s a core. The job had 50 documents a group (`SUBMIT='--docs-per-group 50' scripts/read-embeddings 3000000 DIR`), since the host's disk could not make 600,000 groups in time.

| to a pipe | time | MB/s | CPU s | memory, MiB |
|---|---|---|---|---|
| CSV, at `1ee4476b` | 48.4 s | 290 | 107 | 401 |
| CSV | 26.3 s | **534** | 82 | 340 |
| JSON Lines | 28.3 s | **501** | 91 | 333 |
| DAT | 26.0 s | **541** | 85 | 347 |
| `--since start`, as JSON Lines | 15.8 s | **897** | 77 | 425 |
| `--summary`, which reads every row as the Go client does | 22.3 s | | 59 | 326 |

The command got three to five cores of a busy host. In runs that got one, each format, TSV too, gave about 190 MB/s, so it is at half of its roofline. A file was not timed at this size.
The first row comes after 16 s, since the input's order needs all results at hand, and that wait is now most of the time.
With five documents a group, 710,000 rows took 37 CPU s as CSV before, and 27 after, in 483 MiB with the order of all 3 million.
`--since` with nothing new takes 0.2 s, and `audit` 1.0 s and 103 MiB.

| change | what it gains |
|---|---|
| Rows are printed in batches on all cores, and written in order | One core did all quoting and escaping, which bounded any number of cores |
| A vector has no text until it is written, and then goes straight into its batch | The Go client, `--summary` and `rerun --failed` print no numbers, which were a quarter of the CPU. One core prints embeddings at 435 to 545 MB/s, in DAT, CSV and JSON Lines |
| A string field is unquoted by `jsontext`, once | 265 MB of whole texts took 2.6 CPU s as CSV and 4.2 as DAT, and take 1.0 as either |
| `--since` reads only the parts that have its IDs, and the file of families only if a column needs it | Those were 92 MB for each read of this job |
| A batch of `--since` counts its IDs | The peak fell from 769 MiB to 425. The first try did nothing, since a folder's terms lack the count of documents |
| Four slabs of 8 MiB are fetched side by side, in place of one of 24; a pipe is widened to 1 MiB on Linux | Neither could be told from the host's noise |
| *Failed:* a `sync.Pool` for sealed replies | It allocated 2.3 GB in place of 2.7, since collections empty it |
| *Failed:* `GOGC=400`, and `GOMAXPROCS=6` | The first saves a fifth of the CPU and passes 900 MiB. The second changed nothing |

Those runs quoted CSV with code of our own. It has since given way to `encoding/csv`, which gives the same bytes. `BenchmarkRows` on one core of a busy host, in MB/s, as medians of five:

| | texts as CSV | embeddings as CSV | embeddings as DAT |
|---|---|---|---|
| our own quoting, with a vector's text straight in its batch | 367 | 1,486 | 1,580 |
| **`encoding/csv`,** with a string for each cell | 391 | 924 | 1,147 |

At a busier time a first draft gave 144 and 350 for CSV, against 166 and 535. Even so it would add only 14 CPU s to the 82 above, which leaves about 450 MB/s. The three million were not read again.

The first guess was that printing numbers was still the cost. It is a quarter, system calls are a sixth, and nothing else takes over 7%.

### Rows that wait

Those inputs had no families. A group's rows wait until the input's order comes to them, and real families and copies lie far apart.
With each family's two documents 100,000 rows apart, 200,000 embeddings took 1,904 MiB. Now long fields past 32 MiB wait in a second scratch file, vectors as their numbers: 443 MiB.
Reading such a group again from the first file would need no second, but a row may be joined from several runs and from `finish`.

## Short records in a large job

100 million documents under `examples/topics` have 900 bytes a group, and lines of 112. So at first they stayed in memory.

| results | a group reserves | a ledger needs |
|---|---|---|
| in memory | 1,150 bytes | 68 GiB |
| in the store, with summaries of 320 bytes for the combines | 627 | 37 GiB |
| in the store, with `--no-combine`, which now keeps no summary | 169 | 10 GiB |

These are by the formula: no such job was run. The last two hold for records of any size. On 10,000 groups of `topics`, the store cost the servers 18.2 CPU s against 14.2, and 757 writes.
So short records go there only where a job's would take over 256 MiB, which is 300,000 such groups. The terms are made before the documents are counted, so the rule takes a group to have five.

With combines, what is left is mostly summaries and partials. Cutting a stub's summary to a partial's 128 bytes would give 26 GiB, and no combine of a longer one.
Keeping summaries in the store too would give about 18, but a combine's grant would wait for up to 64 reads under a new leader. Neither was built.

## What a second look found

No lost, changed or unchecked result. Most faults were bounds that held for one result and not for many.

| fault | the rule now |
|---|---|
| A copy left as much of a ledger's disk free as it took itself, so small segments filled the disk, and a log with no room stops its ledger | Segments count together, and leave up to 4 GiB, which is more than other copies do |
| A worker kept all of a group's pieces, up to 2 GiB, before it chose 64 MiB of them | They are fitted one by one. A group that was spread over cores and passes 72 MiB runs again on one |
| A saved piece was padded to its declared 1 MiB though its length varies | It is rounded as the result is |
| A result of 1 MiB that repeats one vector 2,048 times opened as 8 GB | Long equal lines are opened once |
| A chunk that the spool refused held a ledger's 128 MiB for letters for a second, so one owner's 130 machines could keep out all others | It counts only until the depot has looked at it |
| An upload kept its room after its task was decided | It is dropped once its vote cannot count |
| A merged owner's two enrollments made a quorum of ballots, and had a lie stored, though never accepted | Ballots count by owner |
| `--since` gave no row for kept documents, and ended a cancelled job as it did a whole one | It gives them from `start`, and says so |
| Whether results are large was part of what makes two commands the same. So a command that `73d01d6` had run with long lines looked new, and a rerun would cost its reads again | `Spec.AsAsked` leaves it out |

## Room for uploads

An upload reserved its whole length, so 64 owners who trickled could hold all 16 GiB.

| option | against it |
|---|---|
| a least rate, or a time limit | A slow link never ends its upload |
| count only the bytes that have come | Many honest uploads fill the room and none can end. A league sends all but the last byte, and waits |
| reserve, and evict the slowest after a grace | A league begins again within each grace, and sends nothing |
| **reserve half, and lend half by the byte, where the slowest is dropped** | Chosen. Under overload a borrower may send its bytes twice |

Reserved uploads always end, so overload cannot stop all of them. A league can hold the other half only by sending faster than its victims, for as long as it wants to.

## What else was learned

- The purge first deleted segments only if the job's terms said that it had any. But a deleted job's terms are gone by then. A scene in the simulator and the recorder both found it.
- Vectors are stored as their bytes: as text they would take three times the room. A module prints them as base64, so that a record stays one line.
- The simulator's clock cannot wait for a sandbox, so the built-in classifier can pad its records. Three in eight of the simulator's jobs do, and two in five of the recorder's.
  One run of the recorder with nine in ten, two rollbacks, two losses of the store's last writes and three restores found nothing.

## What it leaves

- A job with combines keeps each group's summary in memory.
- A row that waits for its turn still takes a few hundred bytes, and the rows of `finish` are all read into memory.
- A machine whose chunk is refused sends it again each second.
- A job whose results come seldom has a segment for nearly each, and reading it costs a request for each. Nothing compacts them, though locations are in no signed digest, so that something could.
- A segment that is lost after its ten minutes is found only when it is read.
