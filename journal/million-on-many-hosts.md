# A million machines, through a power cut and a lost zone

*A record of what was found at the commits that it names.*

[The latest runs](#the-quarter-with-slices-the-stored-log-and-a-witness) come last: a quarter met its figures in one run of three, and a half did not.

At first a quarter of the load nearly met its aim. [The whole](#the-whole) did not recover from the power cut. [A second run](#the-whole-again) did, and then choked its store.
[A third](#the-whole-a-third-time) finished with every promise held, in 2.2 times its floor, where the aim is 1.5.

## The quarter

`real-work` at a quarter of the target, at `6050fe12`: 244,730 machines of 125,038 owners, and 802 jobs. It ran once, on 67 rented virtual machines set up by `scripts/many-hosts`, with three replicas in three zones.
Such hosts can differ twofold, and their traffic goes through tunnels on their own cores. Every ledger and placer lost power from 98 to 114 s, and at 158 s one zone was cut off for good, with no reset to tell anybody.

**Every promise held. It took 454 s, or 1.57 times its online floor of 288, where the aim is 1.5.** Of 752 small jobs, 199 passed their 90 s. No job passed its limit on reads.

| role | hosts and cores | cores that it used, 30 to 90 s | hosts busy | the same, 210 to 285 s, with a zone gone | memory |
|---|---|---|---|---|---|
| ledgers | 9 of 8 | 4.9 | 14% | 5.1, 20% | 12 GiB |
| placers | 24 of 4 | 4.9 | 31% | 6.2, 39% | 7 GiB |
| slices | 30 of 4 | 35 | 52% | 37, 51% | 61 GiB |
| the store's filer | 1 of 8 | 1.6 | 23% | 2.1, 40% | 0.7 GiB |
| its volumes | 2 of 4 | 1.4 | 24% | 2.8, 47% | 0.7 GiB |

Machines got about 78,000 keys a second both before and after the loss, and there were 22.7 million grants in 18.3 million requests.
The fleet enrolled and connected in about 32 s, the first 59,000 in 6 s. Sealing took about 85 s, and checking 60.

## What it showed
- **Uploads walked through the lost zone.** Placers are listed zone by zone, and a customer tried the next in the list, waiting up to 30 s for each. So a third of the later small jobs opened up to 190 s late, and they ended the run. The large jobs were done by 376 s. On one host a dead placer refuses at once, which had hidden this.
- **The longest stall, 28 s, was the power cut.** The last shard was mustered 9 s after the ledgers started, and all wait for that one.
- **The largest job's shard made about one entry a second from 179 to 209 s,** in place of eight, and turned back 80,000 requests a second. That began just after its snapshot, and after the dead placers' links timed out. No profile covers it, and the cause is unknown.
- **Commits follow the store.** From 290 to 305 s, as the largest job's archive of 239 MB was written, the volumes' hosts were 74% busy, and commits took 0.3 to 0.6 s in place of 25 ms.
- **A slow shard delays the metrics of the directory's leader,** it seems: that one's scrapes took over 2 s in both periods, so the samples lack its counters there.

## What four times as much would meet
This is inference.

1. **One job is one shard.** The leader of the largest job's spent about 16 µs on a request in planning, applying and observing, which cannot overlap. That allows 62,000 a second, where the whole would ask for 72,000 at this pace.
2. **The store's one filer,** which every mark goes through.
3. **Open files.** 770,000 machines stay online, so the two zones that are left need 44 placers, whose hosts would be about 60% busy.

The directory is not among them: its leader's host was a quarter busy, and heartbeats took 1.3% of a core.

## The whole
The quarter left the question open, and added two. Does one shard keep up with a job of ten million groups? And do the three fixes for its late small jobs hold, two of whose causes were only inferred?

It ran once, at `dd562316`, on 190 hosts with 816 cores, the fewest that the quarter's samples allowed: 974,837 machines of 500,150 owners, 3,050 jobs and 24 shards.
The fleet enrolled and connected in about 140 s. Every server lost power from 103 to 119 s, and one zone was cut off at 163 s.

**It failed. It had to end by 374 s, and was stopped at 279 s with 25% seen accepted.** Its promises were not checked. Only 31 small jobs had been archived, the first at 194 s.
So the answer is that this commit did not carry the load, and that the ledgers were the limit. The two narrower questions stay open, since other limits came first.

| role | hosts and cores | cores that it used, and hosts busy, 50 to 100 s | 150 to 160 s | 200 to 260 s, with a zone gone | most memory |
|---|---|---|---|---|---|
| ledgers | 12 of 8 | 30, 54% | 68, 89% | 34, 72% | 94 GiB |
| placers | 72 of 4 | 26, 42% | 35, 27% | 24, 44% | 35 GiB |
| slices | 96 of 4 | 140, 57% | 38, 22% | 106, 45% | 289 GiB |
| the store's filer | 1 of 8 | 2.8, 65% | 2.1, 28% | 2.8, 49% | 1 GiB |
| its volumes | 8 of 4 | 6.7, 38% | 1.8, 14% | 6.6, 37% | 4 GiB |
| the customers | 1 of 8 | 1.2, 33% | 0.7, 34% | 0.8, 42% | 12 GiB |

| thousands | 70 to 90 s | 140 to 160 s | 200 to 260 s |
|---|---|---|---|
| requests open at the placers | 710 | 15,900 | 4,900 |
| answered a second | 380 | 230 | 150 |
| turned back a second, for a full queue | 260 | 8,100 | 2,200 |
| keys passed on a second | 330 | 1 | 290 |

The ledgers' counts are low, since the directory's leader answered few scrapes while it was busy.

### The timeline

| seconds | what happened | how that is known |
|---|---|---|
| 0 to 81 | Jobs waited for their lists, 2.6 GB in all. Each byte crossed the link of the directory's leader three times. Most large jobs opened at 33 to 39 s, the rest by 66, and the largest at 81 | That host went from 35% busy to 79% before any job was open, and stayed there, while the customers' and the store's were a third busy or less. Its traffic was not measured |
| 22 to 103 | Nine shards had all the work, and three ledgers led none. The first 375 small jobs seem to have shared four. Queues overflowed from 40 s, so small jobs waited seconds at each step | Logs of 40 to 196 MB against 6 to 9, and each ledger's grants |
| 119 to 142 | Every group had a leader by 126 s, and the first muster ended at 124. All waited for the largest job's shard, which shared a ledger with the directory. It began its muster at about 136 s, and took 6.3 s where others took under 0.5 | The logs. That its answers waited behind the fleet's heartbeats is inferred |
| 142 to 195 | Each machine had written to every shard: 18 million letters, for queues of 131,072 each. Ledgers opened each one before they turned it back, and placers sent it again within 320 ms. Results waited among them, and the lost zone's machines then wrote again | The second table. At 170 s the ledgers spent 27% of their time on taking requests in, and 30% on agreeing keys |
| 195 to 279 | The bursts of up to 670,000 keys a second were no repeats. They filled a fleet that had run dry, whose results then met the same full queues | Placers counted them as new tasks, and machines with an idle core fell from 560,000 to 66,000 |

Two guesses were wrong. Bids that were handed back stayed under 40,000 a second after the power cut, beside millions of repeats. And the quarter's 80,000 requests turned back a second had looked like a symptom, and no more.

### What was changed
The ledgers' own costs [were cut too](ledger-cold-start.md).

**A placer sends a leader requests only as fast as it answers.** All placers together leave 65,536 unanswered, which is half of its queue and about a second of its work. The rest wait in line at the placer.
A longer gap between repeats was the other option. For 18 million letters it would have to be a minute, and then an idle ledger would wait as long.
The cost is that a leader which takes a second to answer serves at most 65,536 a second, and fewer if the placers' loads differ.
With the window cut to 64, so that it always bound, 3,000 machines on one host finished four jobs through a kill of every server, and every promise held.

**Results pass greetings.** A machine marks its letter to a shard at which it knows of no task. Such letters get one place in four while others wait. The cost is that a deal which was lost with its connection is found later.
Sending fewer would save more, but they void old bids and show stamps.

**Memory chooses a job's shard only once a ledger is a quarter full.** Going by the fullest ledger settles on shards that have no ledger in common. On this layout, with 375 small jobs and then 49 large ones, three times each:

| millions of groups that a ledger leads | least | most |
|---|---|---|
| by memory | 0.01 to 0.03 | 7.3 |
| by leaders' load | 2.4 | 3.0 |

With equal jobs alone the old rule was nearly even, which had hidden it. The cost is that all 24 shards write marks, and that a machine may hold work at more of them.

**Any ledger stores a list's later parts,** once the directory's leader has said where. Placers spread calls of that size over the ledgers that lead.
Uploading them through placers would spare the ledgers too, but a placer is not trusted with whether a list is whole.

A later check found no leak of the window under seeded elections, late verdicts and departures, and that answers to a muster pass it. No ledger replaced a part of a list, or took one from a token that had ended.

### What that left
- **The directory counts for nothing when leads are weighed.** After the zone's loss one ledger led it and five shards, and kept the largest job's for 65 s.
- **Leads changed seven times after 190 s,** some back and forth, and each new leader starts cold. Why was not found.
- **A muster calls every machine for every shard,** and again for each new leader, though 256 owners end it.

## The whole again
With those changes, do one directory, and every placer's link to every shard, carry a million machines through the power cut and the lost zone?
A quarter on ledgers of two cores would load each core alike. But it would not test the cache of channels, which needs over 500,000 machines, nor one shard's pace on the largest job. So it takes the same 190 hosts.

It ran once, at `c0d6a753`. Every server lost power at 97 s, and a zone was cut off at 157 s.

**It failed too, and this time the store was the limit.** Dealing had nearly stopped by 280 s, with 39 million keys of about 91, and 35% seen accepted. The check of its promises did not finish.
The earlier causes were gone. Dealing began by 20 s, and kept the fleet full at 290,000 to 320,000 keys a second until the cut. The muster ended by 133 s.
Open requests then fell from 18 million to under 2 million by 160 s, with under 14,000 turned back a second.

| role | cores that it used, and hosts busy, 60 to 90 s | 130 to 150 s | 180 to 210 s | 280 to 340 s |
|---|---|---|---|---|
| ledgers | 18, 37% | 45, 66% | 10, 31% | 4, 17% |
| placers | 22, 35% | 34, 36% | 19, 36% | 10, 22% |
| slices | 132, 55% | 83, 42% | 73, 36% | 32, 20% |
| the store's volumes | 7.5, 40% | 8.2, 49% | 8.8, 42% | 3.5, 19% |
| thousands of keys a second | 306 | 137 | 75 | 3 |
| ranged reads a second | 1,600 | 1,900 | 3,700 | 1,000 |
| a commit at three ledgers, in seconds | 0.05 to 0.2 | 0.3 to 0.7 | 0.5 to 1 | 1 to 8, from 220 to 270 s |

**The samples of the filer's host, and of one ledger, were not saved.** So nothing measured the filer, and the ledgers' sums lack one.

### Destroying keys choked the store
Each ended job's key is deleted, and each deletion listed old versions. Those listings timed out from about 150 s, and were repeated: up to 16 for each of 24 shards, and each with up to six [tries](slow-store.md).
From 234 s leaders resigned because their marks were too slow, and each new leader began the deletions anew. The store stayed choked when nothing was being dealt.

One host shows it. SeaweedFS 4.18 had its filer and gateway on four cores, and 3,000 keys. Eight clients wrote 24 marks five times a second, and then deleted 800 keys as ledgers do. Each row is one run of 36 s.

| | keys destroyed | deletions that failed | a mark's median | the longest |
|---|---|---|---|---|
| `c0d6a753` | 3 | 1,150 | 0.1 to 0.6 s | 7.9 s |
| no listing of versions in a bucket that never kept any | 800, within 12 s | 0 | 8 ms | 0.33 s |
| the same, beside 144 readers of ranges | 800, within 12 s | 0 | 65 ms | 0.25 s |

A lone deletion had gone only from 43 ms to 22, which made the listing look too small a cause.
A deletion or an archive that fails now waits up to 20 s in place of 5, whose gain was not measured.

**A bucket with versions needs the listings, so they take turns.** They were not too many, but too many at once: SeaweedFS finishes one whose caller has left, so none ended in time and all were repeated.
This is the same load with versions on, and the filer and the gateway held to two cores each. Each row is one run, on a host with a load of 30 to 70.

| listings at once, for each ledger | keys destroyed | deletions that failed | a mark's median meanwhile | the longest |
|---|---|---|---|---|
| any number | 0 | 1,152 | 0.4 to 10 s | 20 s |
| two | 800, within 12 s | 0 | 0.34 s | 2.1 s |
| one | 800, within 12 s | 0 | 0.12 s | 1.5 s |

It is two, since with one a store that is 0.2 s away would take all of a deletion's 10 s to serve a ledger's 48. One listing for all who wait was not built: their common prefix may hold every pack of every job.

### Placers added to it
Commits took 0.4 s as soon as dealing resumed. Three kinds of reads grow with the number of placers. Their shares were not measured, and by the last row above reads slow marks but do not stop them.
These changes hold from eight placers on a remote store.

| reads | change |
|---|---|
| A batch that is sent again goes round its keeper, two at a time for each placer, as fast as the store answers | All placers share about 100 such detours a second. In a test of 50 placers, 5,000 ranges a second became under 200 |
| Each placer reads each job's manifest, which is up to 72 × 1,400 after a restart | It borrows a small one from a keeper, and checks its hash |
| Retries of records that have left the cache, which held only 96 MiB of those | It keeps a 32nd of its limit |

### Leads
In the first whole run the layout changed every 12 s, while leads followed late or not at all. The rule went by who led, so a handover that had yet to happen had it order another. That an heir's probation delayed them is inferred.
Now a handover counts from when it is ordered. A shard of a twentieth of its leader's load may move, where it took a fifth, so that the largest job's ledger can be relieved of the rest.
The directory counts as a group for each machine: heartbeats took 0.6 of a core, and a million groups roughly one.

## The whole, a third time
With the store spared, does the cluster deal 265,000 keys a second with a zone gone, and so end within 1.5 times its online floor? And does every promise hold for a million machines, which no run has yet checked?

Nothing smaller answers that. The quarter's store was never the limit, and what choked it grows faster than the load: a listing costs as much as there are jobs, and each job makes some; each placer reads for each job.
One shard's pace on ten million groups, the archive of that job, and the check itself also exist only at this size. So it takes the same 190 hosts.

Three more things were changed for it, from reading the code. Their gains were not measured apart.

| before | now |
|---|---|
| A listing was sent again after 0.1 s, and up to six times. One of all keys reads a folder for each job, and each submit lists its customer's jobs | It is sent again after 1 s, 5 s and 21 s |
| The keys were swept every 5 s | A sweep rests nine times as long as it took, between 5 and 20 s |
| The drill checked four jobs at a time on eight cores | It checks 16 small ones beside those |

It ran once, at `7468b5df`. Every server lost power from 92 to 107 s, and a zone was cut off at 152 s.

**Every promise held, over 90 million grants. It took 552 s, which is 2.21 times its online floor of 249 s.** No job passed its limit on reads. But 2,964 of the 3,000 small jobs passed their 90 s, and their median was 230 s.
We had taken the quarter's floor for this one, and so 430 s for the aim. It is 374 s.
The fleet enrolled in 221 s, sealing took 414 s, and the check 158 s. The store kept up: about 300,000 keys a second were dealt with a zone gone, and 82 million by 312 s. The other 9 million took 240 s.

| role | cores that it used, and hosts busy, 0 to 60 s | 180 to 240 s | 240 to 300 s | 420 to 480 s | GiB at 240 to 300 s |
|---|---|---|---|---|---|
| the 8 ledgers that were not cut off | 16, 55% | 24, 54% | 23, 49% | 9, 24% | 52 |
| the 48 such placers | 17, 38% | 27, 51% | 23, 47% | 9, 25% | 31 |
| slices | 126, 52% | 171, 67% | 167, 64% | 33, 20% | 282 |
| the store's filer | 3.3, 51% | 3.4, 48% | 2.7, 42% | 2.1, 36% | 1 |
| its volumes | 6.1, 44% | 3.1, 20% | 2.5, 15% | 1.8, 12% | 2 |
| the customers | 3.0, 65% | 1.2, 33% | 0.8, 24% | 0.5, 18% | 6 |
| thousands of keys a second | 179 | 286 | 315 | 5 | |
| ranged reads a second | 170 | 530 | 500 | 380 | |

From 180 s on, commits took 0.03 to 0.2 s. The directory's leader answered no scrape from 150 to 510 s, so its counters are missing, and the logs of seven ledgers were saved only thinned.

### Two shards were slow, and so all jobs were
**The largest job's shard was full** from 150 to 320 s, at 55,000 to 66,000 requests a second. Planning, applying and observing took all of its one writer's time, as the quarter had suggested.
From 180 to 320 s the placers held 1.1 to 1.6 million open requests, which is 20 to 25 s of that shard's work. That they were its own is inferred. Its fresh cards lasted until about 395 s, and the others' until 310.

**One shard got hundreds of small jobs, and nearly stopped.** A job's seat went by each shard's first member, so a ledger of the lost zone seemed to have little to do.
The directory's leader had taken over such a shard. It archived 7 jobs between 296 and 471 s, and the last 750 jobs ended at a median of over 500 s. That most of them were on that shard is inferred.
Its profiles show a whole core in the policy's tick: 45% of that in tending lots, mostly to draw them again, and 37% in watching attempts. A survey that outlasts its 0.1 s is due again in the next entry, which answers at most 4,096 requests.

**Each placer told every shard of its worst delay at any.** So all took the cluster for overloaded, and [copied hardly any late attempt](../docs/scheduling.md#the-end-of-a-job). The 49 large jobs ended a median of 175 s after their fresh cards.
The model shows it, with servers that cost nothing and only that word added. This is 3% of the load, and each row is one run.

| the delay that shards are told of | from the last fresh card to the end | small jobs' median | their longest | time over the floor |
|---|---|---|---|---|
| none | 64 s | 28 s | 46 s | 1.25 |
| 4.5 s | 55 s | 59 s | 112 s | 1.20 |
| 25 s | 214 s | 139 s | 242 s | 1.64 |

That is probably also why small jobs were slow before any fault, in this run and the last. Only 16 had ended by 92 s, though the first 375 opened within 12 s, and 560,000 requests were open at the time.
The drill's count of open jobs lags too, by up to 25 ms for each job. And a customer's jobs share its part equally, so they end together.

### What was changed after it
None of this has run on many hosts.

| change | what is known of it |
|---|---|
| A ledger is told of its own shards' delays. Those of others count only for as long as an answer may linger, at most 4.5 s, unless the placer itself is behind | The table's second row, in place of its third. `overload-steady` and `overload-recovery` kept their times within 1%, and their reads within 0.001, in one run each |
| A seat goes by who leads now. A shard with 64 jobs, and twice the mean, comes last | In a test, no shard gets over 64 of 750 small jobs, where two got them all |
| While requests wait, surveys take a third of the time at most, or come every 3 s | Only that the rule holds, in simulated time. A drill of 3,000 jobs on one busy host opened them too slowly to show the stall |

Telling each shard of its own delay alone would also spare its ledger's other shards. That takes a change of the protocol, and leads already move away from a busy ledger.

### What is still open
- **The target.** The largest job's shard alone rules it out. A machine writes to each shard whose task it holds about every 9 s, and each such letter is a turn in the log.
  With that job's tasks on most of 730,000 machines, this is up to 80,000 a second. Either such letters must be answered outside the log, or a shard's tasks be kept on fewer machines.
- **Small jobs' 90 s.** One slow shard still makes every placer crowded, and by the table that doubles their time.
- **A shard can call 4,096 owners at once, but each of its jobs may draw that many lots.** Those beyond would go unanswered and be drawn again, which may be what kept that shard busy. It was not tried.
- **The muster still calls every machine.** Calling a sample would judge fewer stamps before the first key. It ended about 21 s after the servers' start.

## The quarter, with slices, the stored log and a witness
[Quiet](quiet.md), [home](home.md), [slices](slices.md), [the stored log](log-in-the-store.md) and [the witness](witness-in-the-commit.md) had each run only on one host.

**With all five, does a quarter of the million keep every promise through a power cut of every server for 15 s and the loss of a zone, in 1.35 times its online floor, with under 1% of its small jobs late?**

One host cannot say. The quarter's fleet alone takes 35 cores and 61 GiB, and its servers 10 cores more. Three things exist only at that size, or between hosts:

- Every commit now carries its entries through one filer, and then waits for a second store, while archives and uploads go through the same filer.
- A placer of 10,000 machines asks for heartbeats far apart. A quiet machine may so be slow to find that its placer has gone with no reset.
- After the cut, 190,000 machines greet 18 shards at once, while the giant's slices wait for each other's rulings.

The hosts are those of the first quarter, so that the two compare, and one more for the witness. The whole is run only if the quarter meets those figures.

### The first run: the jobs did not open
The scripts were first rehearsed on one host, with a namespace for each of 18 hosts and 0.6% of the load. That kept every promise, and its lists were too small to show what follows.

It ran at `0ca3d1a0`, on 68 hosts with 316 cores. Every ledger and placer lost power from 91 to 107 s, and the zone of the directory's leader was cut off at 151 s.
**It failed, and was stopped at 232 s with 21% accepted. Only 13 of the 50 large jobs had opened.** Its promises were not checked. The servers were never the limit.

| seconds | what happened | the cause |
|---|---|---|
| 0 to 20 | No job opened, and the customers' host was 80% busy | Each submit made its imprint for reruns from all its documents. The drill seals and lists off the clock, and the imprint had been left out of that |
| 20 to 90 | A job opened every 5 to 12 s | Its list has 58 MB. One part was timed, took over a quarter of a second, and so four were sent at a time. Each waits for the directory, three ledgers' disks and the store |
| 123 to 213 | No job opened | It seems that the timed part took over 2 s, just after the cold start, so that all of its list went one part at a time. With a zone gone each also waited four times for ledgers that were known to be silent |

| change | by itself |
|---|---|
| A client's large lists share one flow, which grows by two parts for each prompt one, up to 48, through six placers | In simulated time, with a second for each part, three lists of 40 MB take 7 s in place of 36 |
| A question to all ledgers does not wait for silent ones that it can do without | 0.1 s a question |
| The imprint is made with the list, and a repeated submit keeps it | It takes 130 processor seconds off the drill's clock. A customer's first submit still pays them |
| A ledger loads its replicas side by side | They had taken 1.8 processor seconds, one after another, on each |

**With the jobs open, does the quarter meet its figures?** The second run asks that, on the same hosts.

### The second run: one slow host
It ran at `3d5c7dc4` with those changes, on 68 fresh hosts. The power was cut from 91 to 107 s, and the zone at 151 s. All large jobs had opened by 39 s.

**Every promise held, over 22.6 million grants. It took 393 s, or 1.36 times its online floor of 288, and 46 of the 752 small jobs were late.** So it missed both figures.
The giant, in five slices, ended at 273 s, and 42 of the other large jobs after it.

Five of the late jobs had met both faults. **The other 41 were all on one ledger,** whose host was 90% busy while the ledger used two of its eight cores.
That stalled after the cold start, and [gave its leads away](slow-ledgers.md). As a follower it kept up for a minute, and got one back. It was then evenly slow, which no rule sees: its commits took 0.6 to 2 s, and the others' 0.1.
And since it led least, it was given 40 of the next 94 small jobs, and two more shards.

| option | verdict |
|---|---|
| **each shard tells the directory how long its steps take, and a ledger that takes twice as long as the median, and half a second, gets no new job or lead** | Chosen. Nothing moves, so nothing can go round |
| such a ledger gives way | No. A hot shard makes any leader slow, so its lead would go round |
| a longer wait before a slow ledger leads again | No. After a busy cold start several would wait, and none could relieve another |

**Does the quarter meet its figures once new work passes a slow host by?** Other hosts will be slow in other ways, which one host cannot play.

### The third run: both figures met
It ran at `354fb2ce` with the rest of that change, on 68 fresh hosts, and with the same faults.

**Every promise held, over 22.7 million grants. It took 375 s, or 1.30 times its online floor, and 1 of the 752 small jobs was late.** The drill itself fails on that one job, which took 111 s.
No ledger's host was slow this time, so **the run does not show what the last change gains,** and the difference from the second run is probably the hosts'.

| role | hosts and cores | cores that it used, and hosts busy, 30 to 60 s | 180 to 210 s, with a zone gone | most GiB |
|---|---|---|---|---|
| ledgers | 9 of 8 | 7.8, 26% | 9.9, 23% | 20 |
| placers | 24 of 4 | 5.8, 33% | 7.0, 29% | 9 |
| the fleet | 30 of 4 | 41, 54% | 45, 60% | 64 |
| the store's filer | 1 of 8 | 1.9, 31% | 1.8, 29% | 1.4 |
| its volumes | 2 of 4 | 1.4, 29% | 1.0, 18% | 1 |
| the witness | 1 of 4 | 1.1, 32% | 1.1, 28% | 0.9 |

The lost zone's hosts count in the means. A commit took 30 to 70 ms, with the stored log and the witness, and up to 160 ms while the lists arrived. A grant took about one turn.
Of the 86 s over the floor, the power cut stalled each job for about 21, and the last half percent of the groups took 40. The giant ended at 250 s.

## The half
The whole cannot be played as the drill stands. All its customers are on one host, whose sealed jobs and lists would take about 31 GB of the 24 that it has, and about 16 minutes to make while 800 cores wait.

**So what binds at twice the quarter, which still fits?** The candidates are the lists, 7.8 GB from one host, the directory's leader, which answers no scrape for minutes after the zone's loss, and the one filer.
It takes 107 hosts with 472 cores: the same nine ledgers, and more placers, volumes and hosts for the fleet.

It ran once, at `72f776e3` with the rule on lagging ledgers: 487,646 machines of 250,075 owners, and 1,554 jobs. The power was cut from 91 to 108 s, and the zone at 151 s.
These hosts were worse: other guests took about 15% of their processors, where they took 3 to 12% in the third run.

**Every promise held, over 44.9 million grants. It took 453 s, or 1.66 times its online floor of 272, and 829 of the 1,504 small jobs were late.** So the whole would miss too.

| | 30 to 60 s | 120 to 150 s | 180 to 210 s | 240 to 270 s |
|---|---|---|---|---|
| the filer's host: busy, and stolen | 64%, 14% | 80%, 44% | 83%, 50% | 49%, 7% |
| a commit at the six ledgers that stayed, in seconds | 0.07 to 0.2, and 0.9 at one | 0.3 to 0.7 | 0.3 to 1.2 | 0.1 to 0.6 |
| placers that were crowded for all, of 26 | 12 | 26 | 26 | 1 |
| thousands of keys a second | 94 | 88 | 145 | 148 |

- **The one filer seems to bind.** All ledgers' commits were slow just while its host was full, and the witness's never was. Marks, logs, lists, packs and archives all pass through it. Nothing profiled it, and half of its host was stolen, so its own limit is not known.
- **The lists were still arriving.** Half of the large jobs had opened by 56 s, and the last at 200 s. Small jobs took up to 66 s to open meanwhile. Those of 200 s and later opened within 16 s, and none was late.
- **The first small jobs were slow before any fault,** and then met the cut: 184 of 188 were late. Why was not found. One ledger was named as lagging at 36 s, just after they had their shards.
- **The cold start took longer,** and stalled most large jobs for 27 s in place of 21.
- **The last hundredth of the groups took 72 s,** and one job ran alone for the last 25 or more.
- **The directory's leader was a wrong guess.** Its host was about 60% busy. Its scrapes wait 1.5 s for ledgers that are gone, and the sampler gave up after 2. It now waits 4.

### Before the whole is tried
- Spread the drill's customers over several hosts, or seal before the fleet's hosts are rented.
- Give the store more than one filer, or the logs a store of their own, and profile it.
- After a restart each ledger reads all its recent copies, lists included, and compares them with the store. That was a ninth of the ledgers' time in the quarter's cold start. Its load on the filer was not measured.
- Find why a job's last groups take 30 to 70 s.
