# A job's last groups, and one late placer

*Partly replaced by [spare-reads.md](spare-reads.md).*

## The problem
With [one estimate](one-estimate.md), 3 of `real-work`'s 120 small jobs still took over 90 s. Such a job is dealt in 2 to 15 s, and nine tenths are back by 30 s. The rest was a few attempts, found late one after another.

Figures of the model are means of 12 seeds for `short-sessions`, and of one to four otherwise. Its runs differ by 0.05 floors, so smaller gaps are not established.
Real drills ran once each, on a 32-core host with a load of 400 to 2,000 from other work.

## What traces showed
| cause | change | by itself |
|---|---|---|
| Any placer's word of 2 s of delay excused every closed laptop, and every queued combine, for half a minute. That word never lapsed. The model has no delay, so only a real run showed it | a placer's word excuses its own machines, and only the placers' mean excuses all | with the next three rows, a quarter of `real-work` on real processes: the slowest small job took 131 s, and then 61 |
| The last groups needed as much gain as any, and ten seconds for a first word | any gain will do for the last eighth, up to 128 | small jobs' median, ninth tenth and worst: 44, 71 and 110 s, and then 37, 55 and 66. `short-sessions`: 1.60 floors, and then 1.51 |
| A new leader gave dead machines 25 s, and then a share that was spent | a machine is away after 13 s, and the last groups have the larger share | 3 runs of 6 had a job of over 100 s, and then none of 4 |
| A busy winner of a lot was compared with an idle rival, and refused for 1.5 s. Three lots in five called all four owners | the comparison adds only the wait for a core | ninth tenth: 59 s, and then 52 |
| A machine's word goes by bytes, and hid what the other reader had timed | the longer counts, the gain is 2, and a new leader's list is soon made again | `fast-and-slow`: 1.44, and then 1.41 |
| 1,500 retries went at once to the quickest quarter, who then held eight tasks each | where machines often leave, retries are among all until the cards end | `short-sessions`: 1.54, and then 1.50 to 1.53 |
| Slow machines' copies took reads that losses later needed, while the quick owners were full | the usual winner has room, and each departure keeps 32 reads back, up to one a group | of 60 tight jobs under churn the limit rose in 21, and then in 5, with 16 or 64 reads. `73d01d6` had 1, and no such copies at all gave 1 and 5 |
| `real-fleet` read over 4.02 times a group | no copy of what ends before the job could. A large job's usual tasks on usual machines have the share for guesses | the first took the model from 4.028 to 4.015, but real processes still read 4.031. With the second they read 4.016, in a run that the host stalled for 79 s |

The simulator's seed 1034 had another cause. With nobody who could help, all of those counted as fetching data, so every two minutes the limit was raised and the hold ended. Half of its runs failed, and now none of 12.

## On real processes
| drill | floors | |
|---|---|---|
| `real-work`, with the first four rows | 1.215, at 4.16 reads | It passes. The slowest small job took 76 s, and 57 of those that met no servers' fault |
| `short-sessions` | 1.60 with four rows, and 1.45 with seven, at 4.44 reads | A run between them, in which the job took 17 s to open, took 2.41 |
| `fast-and-slow` | 1.53 with seven rows, and 1.40 with all, at 4.18 reads | With two elections that the host caused, 1.83. With a stall of 79 s, 2.07 |
| `real-fleet` | 1.22, at 65 µs a grant | Before the last change, so over its limit on reads. Most jobs ended by 1.17 |

At `144fa03c` these ran side by side, at a load of 50 to 140 that rose to 490 as the last `fast-and-slow` ended. Every promise held.

| drill | floors | aim | |
|---|---|---|---|
| `short-sessions` | 1.47, 1.42, 1.40 | 1.6 | at most 4.43 reads |
| `fast-and-slow` | **1.59**, 1.39, 1.42 | 1.5 | In the first the large job ended at 1.39. A small one, which had read 4.92 times a group, then waited 32 s and made no copy. Why was not found |
| `real-work` | 1.21 | 1.3 | at most 4.21 reads in a large job, and 73 s for a small one |

In the model, `short-sessions` takes 1.51, `fast-and-slow` 1.43 and `real-fleet` 1.17. Other fleets of the first two kinds took 1.39 and 1.45.
Without `each` and `combine_ms`, `short-sessions` takes 3.04 at 6.3 reads. A quarter of `real-work` then takes 1.59 in place of 1.28, and its small jobs 86 s at the median in place of 32.

## Rules that went
Taken out of the model's four fleets, alone or a few at a time, these cost nothing that runs could show: the rising price of a share, a pace from unfinished first tasks, the allowance for results that wait when a machine is timed,
a combine's shorter queue, half as long again for an unsized task, holding a copy as a doubt, and holding little ahead as a refusal.
These stay: calling owners for their pace (`fast-and-slow` 2.02 without), the limit on running copies (1.48), copying only what the share covers (1.48, and 1.88 without the price), and waiting for a better machine of the winner (a short `real-fleet`, 1.54 against 1.47).

A second round took out twelve more, in three seeds each. None went, since those that cost nothing here come to about 50 lines, and most guard against what these fleets lack.

| without | `fast-and-slow` | `short-sessions` | a quarter of `real-work` |
|---|---|---|---|
| (all the rules) | 1.44 | 1.51 | 1.30 |
| counting the copies that run on quick machines | **1.57** | 1.52 | 1.28 |
| an attempt to spare where machines leave | 1.45 | **1.59** | 1.28 |
| retries among all where machines leave | 1.44 | 1.55 | 1.28 |
| lots that leave out owners who need their room | 1.46 | 1.53 | 1.31 |
| no copy of what ends before the job could | 1.45 | 1.47 | 1.31 |
| a second ranking, for tasks in pieces | 1.44 | 1.52 | 1.32 |
| judging an owner by its quickest machine | 1.44 | 1.52 | 1.29 |
| grace for a result that waits for others | 1.45 | 1.53 | 1.29 |
| four small ones: a new job's hands, needless recalls, what waits behind an abandoned task, and more time after each copy | 1.44 | 1.56 | 1.30 |

## What it costs
- **The aim of 4,289 lines is missed by about 1,200.** The rules that went were short. What is left of the older ones decides when an attempt is lost, or bounds a liar, which no fleet of the model tests.
- Small jobs read 4.3 to 4.8 times a group, about 0.2 more. In a quarter of `real-work` where they are an eighth of the work, the model's last large job ends at 1.36 floors, where it ended at 1.29 to 1.32. Four large jobs alone end after 110 s in place of 124.

## What failed
- Earlier or later retries, retries of the largest tasks first, more doubling, and holding less ahead left `short-sessions` at 1.51 to 1.59. Its work alone takes about 1.25 floors, and a long task 0.14 more.
- Haste and early copies for combines took `real-fleet`'s model from 1.187 to 1.171, but to 4.07 reads.
- An election makes the end of a job seem to move off, so slow machines are never refused afterwards. Forgetting that far from the end gained `real-work` nothing, and cost `fast-and-slow` 0.07.
- A mean of the placers' delay with no memory made copies while an overload drained. It is now kept for 13 s.

## Small jobs' reads, and `real-fleet`'s tail
A small job of `real-work` read 5.06 times a group. That is about its whole share for slow machines, one read a group. Smaller shares were tried in the model of a quarter of it, and none was taken, since the drill allows 90 s.

| share | reads, mean and most | median, s | slowest, s | `fast-and-slow` |
|---|---|---|---|---|
| 1 | 4.53, 4.85 | 35 | 55 to 67 | 1.44 |
| 3/4 | 4.51, 4.72 | 37 | 71, 81 | 1.44 |
| 1/2 | 4.45, 4.55 | 40 | 74, 80 | 1.41 |

One run of `real-fleet` on a busy host, with [the mended times](false-times.md), took 231 s or 1.225 floors, and no job read over 4.010 times a group. The aim of 1.15 is 217 s, which 29 of its 50 jobs met.
The last jobs dealt their last cards at 191 s with 8,000 groups unfinished, and had spent the share for guesses by 197 s. They then made next to no copy until their last 128 groups, at 212 s.
So half of the reads that the drill allows go unused in those 15 s.

A trace of the model showed three things in that tail. Combines that were dealt just before the cards ended had no haste, and took up to 27 s. The last owners whom a lot names could answer with any machine, however slow.
And groups that were dealt in the last 7 s waited up to 14 s for a core. The table has the model's floors for each seed, and the mean end of its last six jobs. Two runs of one seed differed by 0.04 floors.

| | floors | last six, s | |
|---|---|---|---|
| before | 1.198, 1.186, 1.184, 1.175 | 221 | |
| haste for those combines | 1.176, 1.176, 1.161, 1.174 | 220 | Kept, but only while over 4,000 attempts are out. With the next change it had a small, tight job among hoarders held in 6 seeds of 100, in place of 1 |
| and the last names wait for their quickest machines, and a 32nd of the groups count as last | 1.168, 1.187, 1.164, 1.172; as kept, 1.161, 1.155, 1.154, 1.160 | 219, 218 | Kept. At most 4.014 reads, and as many requests a grant as before |
| and a third of the time left is held ahead | 1.168, 1.155, 1.157, 1.187 | 219 | The end had 2.9 times the steady rate of requests, in place of 2.0 |
| or slow machines are let in later | 1.182, 1.157, 1.167, 1.161 | 218 | a tenth more unfilled bids |

Judging an attempt by the other reader's time alone, where its machine goes by bytes, gained nothing. **The aim of 1.15 is still missed,** in the model and [on an idle host](past-runs.md#real-fleet-against-73d01d6), where the time is that of `73d01d6`. A long group on a usual machine and then a long combine on a quick one take 25 s after the last card.
What was kept has a cost: under a lasting delay of 40 s that began at a job's end, 8 of 16 cases ended 9 to 34 s later.
