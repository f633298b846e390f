# Large data: stored once, mirrored, and fetched by those who need it

*This still holds.*

## The problem
Each job stored its own copy of its model, of at most 1 GiB, and placers sent that to every machine. A job with 1 GB dealt nothing for 384 s on 380 home links, and one of 100 groups took 150 s.
A usual model has 5 GB.

## One copy
Sharing is easy, since parts are named by their hashes and a placer admits only those that the index lists. The hard part is removal: a job may find a copy whole just as its last user is deleted.
These were weighed, and only the last was built.

| option | why, or why not |
|---|---|
| count users in the directory | It forgets jobs at a restore, knows none before its submit, and knows nothing of another cluster on the store. |
| a fixed name, and a grace period or a lease | A store may carry out a deletion long after its sender died. That would hit the next upload of the same model. |
| a tombstone that the ledger writes | Placers read only `jobs/`, where ledgers may not write. Every operator would have to change its policies. |
| **a note for each user, a random name for each copy, and a blob that says which is open** | A job writes its note and then reads that blob. A sweep deletes the blob and then lists the notes. One sees the other, and a name is never used again. |

A test runs 120 seeded orders of their requests. A race can leave two copies until the older one's jobs go.

Data of one part stays with its job, since to share it takes seven more requests than to send it. That is also how earlier releases' jobs are read, so nothing is migrated.

**Costs.** A lost or damaged part now stops every job with that model, where each had its own.
Each job counts the whole toward its quota, which allows 870 undeleted jobs of 5 GB by default. An upload that a restore left behind keeps its copy, as it kept its own before. A store in a folder keeps a few empty folders.
Jobs that are never submitted could have stored 32 times as much as before, so their different data is bounded at the former 1,000 GiB a customer, in the leader's memory.

## Mending
At first only the operator could remove a damaged part, and a submit believed any part that was listed.

| option | why, or why not |
|---|---|
| hash the copy at each submit | It reads 5 GB for a job of seconds, and a placer still may not replace the part. |
| a ledger deletes the part | A deletion that lands late would hit the part that was sent in its place, and one false read would destroy a sound one. |
| move jobs to a new copy | Each job's pointer is written once, and 5 GB would be sent for 4 MiB. |
| **a note on the damaged blob, and a further version beside it** | Placers only create, and the listing that a submit already makes shows the notes. Readers go by content, so a false note costs an upload. |

It costs one more request for each part that is stored, and a read of the last part at each submit. Once any part is lacking, placers read all the others, so one submit mends them all. So does an upload that carries on.
Rot that keeps a part's size is noted only when a machine asks a placer for it. A part has four versions at most. Repeating a `rerun` mends nothing, though a new one does.

## What a second reader found
- A worker took a file for right although it was emptied or replaced during its download, and kept that belief until it restarted. It now reads the file after a download too, which is one more check of the kind timed below.
- A job that gave the same data a false hash of the whole changed the file's date, which other jobs' tasks could take for damage.
- A job with no data could join an empty copy, which another job then filled and left. No quota counted that. Such a submit is refused.
- On SeaweedFS, eight deletions that raced a submit and a restore lost nothing and left nothing. A running job of `73d01d6` was mended in place and finished, with workers whose folders that release had filled.

## Hashing
One core's SHA-256 runs at 1.6 GB/s. These are from `BenchmarkData` with four threads, on a host with a load of 450.

| | before, by arithmetic | now | bound |
|---|---|---|---|
| naming a file | 0.8: two hashes in turn | 1.0 to 1.1 | 1.6, since the name has the hash of the whole |
| checking a copy, in a worker or a job's folder | 0.8 | 3.6 to 4.7 | 6.4 |

A check leaves out the hash of the whole, since the index covers every byte. A customer who gives a false one misleads only itself. A whole file yields its own index, so a restarted worker asks nobody for anything.
A worker checks a file once each time that it starts, and not for each job. To trust its size and date across restarts too would be quicker still, but a rotten bit would then never be found.

## Mirrors
A mirror is a folder of files, so any server will do. Four parts are on their way at once, and are written in order: a file's size then tells what it lacks.
A mirror that sends nothing for 15 s rests. That alone would let one trickle for days, and no rate tells a slow mirror from a slow link. So after two minutes the placer is asked for the part too, and a mirror that loses rests.

## Who fetches
The shard knows how long the job will last, and only the machine knows its link. So a need carries minutes, in powers of two since each change is sent to the whole fleet, and the machine decides.
A link that has not been timed is taken for a gigabit. By arithmetic, a guess of 100 Mbit/s would keep fibre from a job of six minutes. The hope costs a slow machine a few parts, which it keeps.

While those who have the data suffice, the others count for no lot, since they may never come, and the window does not widen, so that few holders cannot earn more allowance. The limit goes by all owners, as before.

**A timing was at first believed for a quarter of an hour,** which passed at a tenth of `shared-model`'s size. At full size, on a starved host, all machines met the mirror at once, timed their first five seconds, and gave up.
They fetched 3 GB in all, and the drill missed its deadline at 88%. A timing is now believed for ten times as long as it took, so a slow link spends about a tenth of its time on tries, whose parts it keeps.

One run each, on a busy host:

| | `shared-model` | `drills/shared-model-tenth.json`, before that change |
|---|---|---|
| time | 511 s, 1.41 times the floor | 508 s, 1.40 times |
| from the mirror, and from placers | 302 GB, and nothing. The 60 fibre machines need 294 GB | 30.9 GB, and 2.6 MB |
| the trial | 26 s, of which about 17 are its upload | 12 s |
| the first download | 2 s after the large job's submit, so none for the trial | the same |

The floor counts the 90 slow machines, which could never have the data in time. The full drill takes 1,550 s of processor time, mostly for downloads. A run that got under three cores fell far behind, and was stopped.

## Not done
A stream of short jobs makes no more machines fetch, unless they slow each other to over a minute. A fleet in which nobody has the data all starts to fetch, until enough have it.
`plan` does not know machines' disks.
