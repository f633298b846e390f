# What half a million owners cost

*This still holds.*

**Problem.** Nothing had run with the target's 500,000 owners. Reading found some passes over all of them, and a rehearsal found the worst.
It used `scripts/many-hosts` in network namespaces of one host: 500,000 owners who enrolled a machine each and left, 5,500 machines that worked, two bursts of 375 jobs, a kill of every server and then of a zone.
The host was at a load of 200 to 800 throughout, so counts and sizes below are sound, and times are not.

## Passes over the fleet
| what | before | now |
|---|---|---|
| Every shard asks for all standings after a cold start, and a poll has 3 s | 11.4 MB and 292 ms of JSON a shard | 2.0 MB and 19 ms (`BenchmarkWholeUpdate`) |
| A shard's watch goes round a million machines twice a second | 18.8 ms a round, if none holds a task | 2.2 ms (`BenchmarkWatchingIdleMachines`) |
| The directory's leader compares presence with its record, and each change has every shard count all owners | twice a second | every 5 s at 500,000 owners. Under 50,000 as before. Not timed |
| A page of `capline machines` | copied every machine's sighting | copies none |
| A new leader of the directory stores the whole register, 101 MB, as does every thousandth save | no job opened meanwhile | after 1 s, later pieces go on from the last that was acknowledged |
| Jobs of one client that wait together for admission | each downloaded and synced the others' lists | each reads them from the others' folders |

In the first rehearsal no job opened for 100 s after the servers came back, and in the second for 21 s, of which 11 passed before any key.
The second had the last two changes, but also its files in memory, since other programs had jammed the disk. So neither gain is known by itself.

A piece that overtakes the whole one is as safe as any other. It starts at the last acknowledged version, a restore refuses a gap, and facts may come twice.
Only a life's first piece carries what a restore inherited, and that one is awaited. `whole_register_test.go` restores with the whole piece missing, and with it late.

Counting owners as they change would beat a slower pass, in the directory and in the policy. It was not built, since merges, suspensions and tags would each have to keep the counts right.
The cost is that an owner who returns after two minutes may wait 5 s to be in lots again.

**Left.** A new leader of the directory learns which machines are online from their heartbeats, within 90 s. Owners stay reachable meanwhile, so dealing goes on, but the counts of machines and cores online are low.
To hurry that would bring a million beats at once to a ledger that has just been elected.
The fleet's summary, hints, and a plan for a module that needs much memory still pass over every machine, for each call. A shard's leader keeps about 300 bytes for each machine's number.

## Enrolling
A placer let 24 enrollments be on their way, which paces them to the leader's cryptography. But each then waited for up to two commits, so ten placers and a store 20 ms away could not pass about 6,000 a second.

| option | verdict |
|---|---|
| a longer line at each placer | 128 at 66 placers would fill the leader's 8,192 calls, and shut customers out. Not built. |
| **an enrollment leaves the line once the leader has opened it,** up to 4,096, and 512 of one invitation | 1,200 at once took under 25 commits in the simulator, where they took 76. |

With two placers on the busy host, 40,000 machines enrolled at 895 a second against 432, and the ledgers spent 0.90 ms on each against 1.47.
The benchmark had shared its connections. Now each machine makes its own, as a worker does, which costs it 0.9 ms and its placer 0.75.
That is 2.5 ms in all, so 10,000 a second take 25 such cores, 9 of them for the machines. On a quiet host the servers need only 1.3 ms, and [a million enrolled at about 11,000 a second](earlier-figures.md#other-operations). The cryptography is about 0.7 ms of that: eleven X25519 operations, a signature and two checks.

A quicker flood might have hurt running jobs. In one run of `overload-enrolling` each, the worst 5 s had 763 groups a second of 1,240, and none with the old line.
That run also failed, since one machine could not enroll in five minutes.

## The drill at full size
A hundredth of the target lived through a kill of every server and then of a zone, both from outside, and took 485 s on an online floor of 400. No promise broke, but jobs passed their limits on reads and time.
A hundred times what it used is 16 GB of sealed jobs, 9 GB of history and 1,700 s of processor time to seal at the coordinator, and 22 GB in the store.
The jobs' lists, 2.6 GB, all pass through the directory's leader and stay on its disk for ten minutes.

## One owner of many enrollments
The script `many-large-merges-wedge-new-shards` failed on a busy host. We suspected the register, since each merge records all its names. But a profile put 95% of a ledger's time in the policy's census, which went over an owner's enrollments once for each of them.
It now does so once for the owner. 380 merges of about 4,800 enrollments cost three ledgers 30 processor seconds, where they cost 561, and the script takes 34 s in place of 126. Those are single runs on a busy host.
The merges still leave 118 MB in the register.
