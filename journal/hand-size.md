# Long tails, and changing the rules of a released log

*Replaced by [holding-ahead.md](holding-ahead.md) and [kernel.md](kernel.md).*

## The problem
The first run on 400,000 machines was 99.9% done after 333 s and ended at 636 s. The first suspect was the [lot for re-dealt cards](steering.md).
That was wrong, and the run's own summary said so: every job read each group 4.000 times, so nothing had been dealt again. Jobs ended at times spread
evenly over five minutes, each just after four last grants, which is two combines. So single machines were reporting minutes late without being overdue.
A deadline grows with the hand, and 64 tasks of 2.5 s at half speed take 320 s.

A hand is at least 0.1 s of work, so that [tiny tasks come in bulk](speed.md). Two things made long tasks look tiny.

1. **The shard's clock [stands still](shard-time-and-hands.md) while the blob store is down,** as it was twelve times in that run. Machines work on.
   A hand dealt just before an outage seemed to take no time, and those are the last to come back, so they filled the job's running mean.
2. **The quick tasks of an uneven job come back first.** This needs no outage, and no drill had shown it: their tasks vary by a factor of ten or so.
   `drills/heavy-tail.json` has tasks of 1 ms to 5 s. It dealt over half of its cards in the first 3 s, and took 94 s where the ideal is 22.

The old run's hands were not recorded, so that the first cause was its cause is inferred from the simulation below, which gives hands of the same length.

## Options
Simulated time for 30,000 groups on 2,000 machines, the mean of 6 seeds, and the longest hand in any of them. In the outage case tasks
take 1 to 5 s, machines arrive over 10 s, and the store is down for 6 s in every 12 during the first minute.

| rules | uneven tasks | longest hand | outages | longest hand |
|---|---|---|---|---|
| the first | 57.1 s | 60 s | 167 s | 272 s |
| all three below | 29.8 s | 25 s | 120 s | 7.7 s |
| without: a hand is at most four times the tasks timed for each hand still out | 57.1 s | 60 s | 121 s | 7.2 s |
| without: across an outage the machine's own timing counts, if it is longer | 29.8 s | 25 s | 120 s | 24 s |
| without: a machine timed n times counts as at most n+1 times quicker than the mean | 29.8 s | 25 s | 122 s | 6.6 s |

The third guard, which was the first thought of, did nothing. With uneven tasks and machines that arrive over 10 s, lucky machines still grew their hands (16 seeds):

| beside the first two guards | seconds | longest hand | reads a group |
|---|---|---|---|
| (the first rules) | 51.7 | 84 s | 4.011 |
| nothing | 39.4 | 45 s | 4.011 |
| at most n+1 times quicker | 37.4 | 46 s | 4.012 |
| at most twice as quick | 35.9 | 37 s | 4.010 |
| **never quicker than the mean** | 36.2 | 35 s | 4.004 |
| a large hand falls due as if it were a normal one | 35.9 | 45 s | 4.015 |

The last spends budget on a mistake that the chosen row does not make. The price is smaller hands. On `capacity` the limit on growth takes the requests from 330,000 and 360,000 to 443,000 and 494,000,
and a grant from 10.2 and 11.5 µs to 11.0 and 12.0. The other rules cost nothing that two runs could show.
`heavy-tail` now takes 40 s. It was 98.8% done after 24 s, and a slow machine needs 10 s for one long task and 10 s for one long combine.

"Never" proved too long. Ten machines a thousand times quicker than 300 others got two tasks a round trip, and a simulated job took 862 s where the first rules took 84.
A machine's own pace now counts once it rests on 16 hands. That job takes 87 s, and four jobs with tasks of 1 ms to 5 or 50 s moved by under 3% (3 seeds).

Skipping the timings that span an outage was rejected unbuilt: with tasks longer than the gaps between outages no machine would ever count as proven.
A machine's word is otherwise never allowed to lengthen its time, since that would buy a hoarder longer deadlines for nothing.

## Deadlines that ran away
Twelve more drills with fresh skews showed a second kind of tail. With speeds from 0.03 to 10 a job was 98% done at 45 s and ended at 93 s.
With machines offline two fifths of the time it was 97% done at 39 s and ended at 102 s.

The guess was that a slow machine's deadline follows its own slow pace. Capping that at the job's mean changed nothing (91 s became 92).
A trace showed why: in the tail only stragglers report, so the job's running mean went from 1 s to 8 or 11, and took every deadline and every wait for a guest with it.

Simulated seconds and reads a group on 2,000 machines, the mean of 12 seeds:

| rule | speeds 0.03 to 10 | churn | tasks of 1 ms to 5 s |
|---|---|---|---|
| as before | 90.9, 4.008 | 111.6, 4.030 | 29.3, 4.002 |
| **the means stand once the deck runs low and four fifths of the tasks are timed** | 72.6, 4.034 | 70.7, 4.049 | 27.7, 4.019 |
| only: a retry does not wait for earlier retries to find takers | 91.8, 4.009 | 111.7, 4.032 | 28.1, 4.004 |
| both, and a slow machine is due at the mean's deadline | 65.4, 4.078 | 69.3, 4.054 | 27.0, 4.029 |
| all three, and machines known to be slow get no retries (`experiments/placement/variants/hurry-stragglers.patch`) | 57.2, 4.067 | 66.9, 4.053 | 27.8, 4.028 |

None of them moved a fleet like the reference one, at 155 s and 4.000. The chosen rule is one line, and takes most of the gain. The last row is quicker on one extreme fleet,
for twice the extra reads, and a read is exposure. On real processes `uneven-speeds` went from 93 to 77 s, and `heavy-churn` from 102 to 63 s at 4.08 reads a group, against 4.04.

## Changing what a log means
Draws depend on hand sizes. Had the fix simply replaced the old arithmetic, a ledger restarted on a released log would have dealt other cards in
the replay than it had released keys for, and an upgraded replica would have parted from the others. Either is a breach of the cap, and neither would have raised an error.

| option | verdict |
|---|---|
| fix it before the log: let the clock run on for 2 s into an outage | covers the first cause only. The gate does not know which job a machine will draw from |
| a new version byte on every command | an upgraded leader would stop the two replicas that are not upgraded yet |
| **a step in the log turns on a new edition**, proposed once every ledger reports that it knows it | chosen. The old arithmetic stays, behind a few conditions |

A snapshot has the version of its edition, so ledgers can exchange snapshots in the middle of an upgrade. `internal/migrate/replay` replays logs recorded by the
release and fails on any change to what they do, and the simulator moves to the new edition at a random moment of each run.
