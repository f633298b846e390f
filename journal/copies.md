# Lateness makes little work

*Partly replaced by [spare-reads.md](spare-reads.md).*

## The problem
When servers were slow every attempt was late. The release copied them all, as far as the budget went, and widened windows because few cards were drawn. Both spend what cannot be refunded,
and a wider window also doubles an owner's chance of a chosen group. With bids, clean runs read up to 4.029 times a group, nearly all of the excess in copies of combines.

## The choice
[The manual](../docs/scheduling.md#late-and-lost-attempts) has the rules. The time that input waits at a placer does not count, and copies are limited by the kind of evidence.
A window widens by the state of the owners' allowances, and a stall is judged by who is reachable. So neither depends on which bids a placer offers.

## Budgets that were tried
In the policy's model, input waits 40 s from when a quarter of the fresh cards are left. In `everyone-slips` a twentieth of all attempts are kept for good, and the job must end in 20 s.

| budget for copies | reads a group if placers tell of the wait, and if they hide it | `everyone-slips` | |
|---|---|---|---|
| one, of a fiftieth of the groups, and each copy that decides its task repaid twice | 4.004, 4.052 | 17 to 19 s | a real fleet read 4.034 with no fault at all, since copies of slow machines' tasks do decide them |
| one, of a hundredth, repaid only for abandoned attempts | | over 23 s | slow copies used it up, and it grew again from nothing |
| one for each kind, and the second repaid twice | | 22 s | |
| the same, repaid four times | 4.005, 4.140 | 17 s | |
| **repaid twice, and a machine's own word needs no budget** | 4.005, 4.045 | 18 s | `real-fleet` read 4.009 |

In the simulator's overloads, where machines' letters are delayed too, silence looked like abandonment, the copies decided their tasks, and the budget grew: 657 groups were dealt for 600.
So no attempt counts as abandoned while placers say that input waits.

## Whose delay excuses an attempt
One placer's word of delay excuses the attempts of all machines for 25 s. Narrower rules were tried on the simulator's overloads, one run a seed:

| an attempt is excused | runs that dealt too much |
|---|---|
| never | 5 of 27 |
| until it is four times as old as its own input's wait | 2 of 27 |
| for 25 s after its own placer's word | 2 of 51 |
| for 25 s after any placer's, but a machine's word that it has no work counts after four times its own input's wait | 1 of 80 |
| **the same, but that word counts only if its own input was prompt** | 0 of 27 |

A choked placer's word waits in the same queue as its machines' letters: it said 3 s where a deal took 18. So the others' word is the better evidence.

## An attempt changes machines for one task's time
Jobs of 500 groups took over a minute among hoarders, which was put down to the rule above. A dump of each stuck job's attempts showed that hardly any was over 6 s old.
Each had just been handed to another machine of the same owner, which is free and started its clocks again. An owner with 24 machines could keep a task for over two minutes, and a larger one for longer.

| in the policy's model, with six hoarding owners | 500 groups | the same, if a placer is late every 10 s |
|---|---|---|
| handed on for as long as the owner has machines | 19 to 21 s | 130 to 132 s |
| handed on once, and again only if it cannot be copied | 3 to 4 s | 3 to 4 s |

A strict "once" was not built: on a tight budget or with four owners, a second machine's leaving would cost the 120 s of a lost attempt.
One rule now serves for both cases. From the first hand-over, the owner's machines have a long task's time and 1.5 s in which to pass it on. A second machine that closes its connection does so within that.
One that falls silent is noticed too late, and its attempt is copied or lost.

## A few very long tasks on a tight budget
`rare-long-tasks` read 6.046 times a group, where 6.02 are allowed, and its model 6.050. Half of the excess was copies. The rest was combines that were cut up after someone had read them,
which wastes those reads: by the end few owners can afford a whole one.

| in the model | reads a group |
|---|---|
| a task waits four times as long after each copy for slowness, and not after each round | 6.042 |
| a slow combine is copied only once the groups are done | 6.026 |
| both | 6.018 |
| **and a combine with a reader is cut up only if an attempt went wrong** | 6.008, and 6.006 on real processes |
| and never, unless nobody can take it | 6.006. But then an owner could fail a combine to get a lot among the few who kept their room |


## Hoarders who do not say so
The model took 22 s for `everyone-slips`, and real processes two to five times that. A dump of the late attempts showed why. A machine's word that it has no work travels in its bid,
and a shard with no cards is offered none. So at a job's end a kept task is found only by time. The model still sends that word with every request.

| on real processes, four to twelve cores of a busy host | seconds, by run |
|---|---|
| `59ac79b`, whose idle machines asked every shard | 20 |
| the wait grows with each round of copies | 49 |
| with each copy, and combines wait for the groups | 74, 97, 117 |
| that, and only the task's time is multiplied, not the 1.5 s for the links | 56, 106, 119 |
| the wait grows only until somebody has done the task | 48, 57 |
| **both** | 30, 34, 36, 37, 38, 54 |

`uneven-speeds` read 4.06 to 4.09 times a group with or without the first of those. Putting the word in a letter was not built: an honest machine has no task left to disown,
so it would only make the drill's hoarders confess, which real ones need not do.
Making abandoned combines wait for the groups too took `everyone-slips` from 22 to 31 s.

## A leader who comes at the end
No attempt is late until the job has been timed, and a new leader timed it afresh. If only stuck attempts were left it never could, and they stood for twice the function's time limit.
In the model 8 of 10 such jobs were unfinished after 10 minutes. With the long task in the job's note they take at most 39 s.

## What did not help the end of a job
| | time over the floor in the model, by seed | reads |
|---|---|---|
| copying a slow combine at any time near the end | 1.156, 1.144, 1.184 | 4.003 |
| **only once the groups are done** | 1.158, 1.149, 1.171 | 4.001 |
| late after two thirds of a long task | 1.169, 1.149, 1.165 | 4.008 |

## What failed
A hundredth of a small job is one copy. When that went to a machine that also kept its tasks, nothing was repaid, and the job waited for twice the function's time limit.
The budget for abandoned attempts now starts 16 reads higher.
