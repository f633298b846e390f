# A quarter of a million machines, through a power cut and a lost zone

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
The fewest hosts that its samples allow are 190, with 816 cores.
