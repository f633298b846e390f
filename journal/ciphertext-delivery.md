# How ciphertext reaches machines

*Replaced by [window-caches.md](window-caches.md).*

This was the design for draws over a whole job. [window-caches.md](window-caches.md) says what a moving window changed.

Every grant of a group carries that group's record. The deck is drawn uniformly, so nothing is local: a placer sees each job's groups
in random order, and with P placers it needs only about 2/P of any pack. A request to SeaweedFS costs about 300 µs of CPU, against
a budget of 22 µs for a whole grant.

The starting design said to read packs whole into a bounded cache. That is right for tiny groups and ruinous otherwise.

## Three designs

`experiments/delivery` runs each from a cold start against SeaweedFS 4.18 on loopback, with 64 machines asking for one record at a time,
about two reads a group, and at most 6 s a run. One run each, at a load average of 40 to 60 on 32 cores. Rates moved by about a third
between like runs; the two counts do not depend on the load.

- **Whole packs, LRU.** A miss reads the 4 MiB pack. This is the loser, and is kept in the experiment.
- **Ranged reads.** One request a record, with packs' indexes kept.
- **Rent, then buy.** Ranged reads until they have cost a pack's size, counting 256 KiB for each request. Then the pack is loaded in the
  background if there is room. A full cache evicts nothing, except for a job that is read four times as often for its size.

| traffic | design | records/s | p99 ms | requests a record | bytes read per byte delivered |
|---|---|---|---|---|---|
| ten Zipf jobs of 1.1 KB groups that fit, 4 placers | LRU | **860,000** | 0.4 | 0.001 | 2.0 |
| | ranged | 13,200 | 16 | 1.005 | 1.1 |
| | rent | 466,000 | 5.5 | 0.017 | 2.0 |
| 1.5 GB of 76 KB groups that fit, 1 placer | LRU | **117,600** | 19 | 0.009 | 0.5 |
| | ranged | 12,400 | 14 | 1.01 | 1.0 |
| | rent | 26,900 | 14 | 0.41 | 0.9 |
| the same, 4 placers | LRU | **16,500** | 75 | 0.036 | 2.0 |
| | ranged | 8,800 | 23 | 1.04 | 1.0 |
| | rent | 13,200 | 22 | 0.83 | 1.7 |
| the same, 16 placers | LRU | 590 | 1,430 | 0.74 | 42.8 |
| | ranged | 9,400 | 21 | 1.14 | 1.0 |
| | rent | **11,500** | 16 | 1.14 | 1.2 |
| that job at 12 times the cache, beside a busy job of tiny groups | LRU | 5,200 | 64 | 0.30 | 56.2 |
| | ranged | 14,000 | 13 | 1.02 | 1.0 |
| | rent | **41,200** | 12 | 0.30 | 1.1 |

LRU wins whenever a job fits and placers are few, by up to 4.4 times. With dozens of placers and jobs of 30 GB, which is the load that
Capline is for, it reads 40 to 55 bytes for each that it delivers. (Its 16-placer run was cut off while still filling its caches;
in full it would have read 8.) Ranged reads never collapse, but stay near 13,000 records a second, which is all that this store gives.
Renting is never far behind on store traffic, and needs to know neither the number of placers nor a job's future. Its gap on tiny groups is
the 16 requests a pack of warming up, which a longer job does not pay again.

## The folder store

Packs are mapped, so that placers on one host share the page cache and hold no file open. A file that is cut short faults, and the
fault is caught. At first a new job's packs were all mapped and faulted in at once. On a cold or network folder that is the LRU's mistake
again, so now only packs that `mincore` finds in memory are, and the others pay rent.

**A wrong guess.** A record from a mapping was expected to cost 200 to 300 ns. It cost 800, whether the record had 256 or 1,200 bytes,
which points to the two dependent cache and TLB misses, in the index and in the entry. Locating a whole hand in short loops before copying
any of it lets those misses overlap. `BenchmarkResident`, two alternating runs, 512 MiB of packs, load average under 20:

| ns a record | one at a time | hand of 8, in turn | hand of 8, overlapped |
|---|---|---|---|
| 256 bytes | 790 to 880 | 770 to 800 | 260 to 380 |
| 1,200 bytes | 890 to 980 | 920 to 930 | 590 to 600 |
| 75,000 bytes | 7,800 to 10,000 | 8,800 to 9,200 | 8,400 to 9,000 |

Large records move at 8 GB/s a core. Overlapping costs a hand of one about 60 ns.

## A checksum on every record

The cipher already tells a machine that its input is damaged, so a checksum looked redundant. But then the only repair is for a machine
to tell the placer to drop a pack, and any machine could flush the cache. With a CRC-32C, seeded by job and group, the placer finds damage
itself, knows whether its cache or the store is at fault, and names the blob. The times above include it.

On a real cluster, two overwritten bytes in a stored pack were never served, and the other 2,999 groups finished. The damaged group was
dealt again until it was given up, after 45 s and about 36 further reads, under a reason that blamed the machines.
Retries now back off, and the reason mentions the input. With that, a pack was cut short by 0.7 MB for 60 s and then restored: the job
finished 7 s later with every result, at 4.02 reads a group.

## Collapse on a slow store

The first `real-sizes` run on SeaweedFS took 102 s, and machines were handed 645,000 tasks for 149,000 grants. For a minute almost
nothing was accepted. Hands of 2 MiB waited in line for the store, machines left after 10 s without a byte and asked again elsewhere,
and the line went on reading for those that had gone. Every queue was bounded, and that did not help: the bound on waiting was longer than the
machines' patience. Sending a hand in small helpings brought the run to 38 s, both runs at a load average near 200. Since then a read also ends with
the connection that wanted it.

## The `real-sizes` drill

9.1 GB delivered, over the drill's whole clock, which includes uploading 4.5 GB. Every run passed. The host was never idle, and these
are all the runs since the last change, in order.

| load average | folder, MB/s | SeaweedFS, MB/s |
|---|---|---|
| 100 to 130 | 959, 619 | 362, 488 |
| 35 to 70 | 941, 1,058 | 472, 489 |
| 56 and falling | 1,210 | |
| 55 to 90 | 825, 859 | 443, 389 |

The medians are 941 and 458 MB/s, so both targets (1 GB/s, and half of it) are narrowly missed on a busy host. In the fastest run the upload took 2.6 s with the
disk at 1.7 GB/s, and delivery 4.9 s, which is 1.9 GB/s. The simulated fleet uses as much CPU as the placers, 50 to 60 s.

With hands of 2 MiB, 5,767 machines hold nearly the whole job at once: 78% of all group keys arrived within 1.5 s. The p99 wait for a key was 2.7 to 4.4 s
on the folder store and 0.3 to 0.6 s on SeaweedFS, whose slowness paces the bytes. That suggests that answers wait for CPU behind the bulk transfers.
Smaller hands of large groups, or a limit on transfers at once, are the next things to try.

## Not paying rent where the answer is known
On a quiet host the folder store gave 1,220 and 1,165 MB/s, and SeaweedFS still 415, 422 and 445. With four placers each reads about 27
records of a pack, and rent buys the pack after 12, so the store did nearly twice the work of either pure design. But demand is not
unknown here: a placer will read two records for each group, divided by the number of placers. Where that pays for the pack and the job
fits the cache, the first read now loads it. The default cache also grew from 2 GiB to an eighth of the machine. SeaweedFS then gave 737 and 696 MB/s.
The two changes were not timed apart.

## How much memory the cache gets
An eighth of the machine, with a floor of 2 GiB, does not hold the reference load's 2.3 GB of tiny groups on a placer of 16 GiB or less, and a job that does not fit
falls back on ranged reads. It also ignored cgroups. Half of the memory alone would let four placers on one host take twice what there is. So the default is half,
and a cache of copies stops growing while under a quarter of the machine is free. This came from arithmetic: no run compared the two defaults, and only a unit test reaches the quarter.

With dozens of placers, each loading every job became the limit. See [shared-caches.md](shared-caches.md).
