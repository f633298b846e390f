# Large results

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

With its leader killed, the tenth took 65, 66 and 73 s, or 1.10 to 1.24 times its floor, in 400 MiB a ledger. The whole drill needs the whole host, and has not been run.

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

A million embeddings of 384 numbers, which are 1.6 GB in the store and 4.7 GB as JSON Lines (`read.sh`):

| | time | the command's CPU | its memory |
|---|---|---|---|
| all, in the input's order, to a pipe or to nothing | 17 to 35 s | 63 to 71 s | 300 to 510 MiB |
| the same to a file, as JSON Lines and as CSV | 20 to 36 s, and 48 to 56 s | 72 to 79 s | |
| `--since start`, with no rows written | 10 s | 58 s | 460 MiB |
| the last 78,705 rows | 1.1 s | 5.1 s | |
| the last 6,150 | 0.3 s | 0.6 s | |

The command got two to four cores of the busy host, so these are 85 to 270 MB/s. **300 MB/s has not been shown.** It needs 4.3 such cores. Printing the numbers is 44% of the CPU, and opening the records 8%.
Opening pages side by side, in place of each on all cores in turn, took 21 to 25 s against 26 to 27 in three runs in turn, and 170 MiB more. Other runs did not tell them apart.
A file also costs its sync, and a second pass for the hash that guards it.

## What else was learned

- The purge first deleted segments only if the job's terms said that it had any. But a deleted job's terms are gone by then. A scene in the simulator and the recorder both found it.
- Vectors are stored as their bytes: as text they would take three times the room. A module prints them as base64, so that a record stays one line.
- The simulator's clock cannot wait for a sandbox, so the built-in classifier can pad its records. Three in eight of the simulator's jobs do, and two in five of the recorder's.
  One run of the recorder with nine in ten, two rollbacks, two losses of the store's last writes and three restores found nothing.

## What it leaves

- Lines of up to 255 bytes stay in memory, as does every summary. So 100 million documents under `examples/topics` need as much as before.
- A job whose results come seldom has a segment for nearly each, and reading it costs a request for each. Nothing compacts them, though locations are in no signed digest, so that something could.
- A segment that is lost after its ten minutes is found only when it is read.
- An enrollment may have 256 MiB of unfinished uploads on a ledger, of 16 GiB. So 64 in league who hold large tasks, and trickle, can keep others' chunked results waiting.
