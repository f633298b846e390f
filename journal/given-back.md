# Tasks that machines give back

*Replaced by [policy-rules.md](policy-rules.md).*

## The problem
A worker gives back a task that does not fit in its memory. Under the first rules that was no failure of the job, so a job that fitted
on no machine was never held, and its strikes benched the fleet: in a simulated fleet of 300 the next customer's 3 s job took 221 s.

## Options
Small machines answer at once and ask again, so they make most of the attempts even where the others can do the job.
Simulated, on 300 owners, for 3,000 groups of 2 s:

| rule | fits on none | fits on 40% |
|---|---|---|
| the first: nothing | never held | finished, 4.6 reads a group |
| count it as a failure, and hold at half | held in 0.15 s | held in 0.15 s |
| do not hold, and do not bench the small machines | held in 0.15 s | 175 sound groups given up, 15 reads a group |
| **hold at 98% of the attempts with no result yet, and bench as before** | held in 0.15 s | finished, 4.6 reads a group |

The second was built first. Its hold was false, and resuming it was worse, since a resumed job's failures bench nobody: small machines
became all 24 readers of a task, and 1,582 groups were given up. So giving back is excused only while the job is held.

## Benched for one job
Under edition 2 a small machine's strikes benched it for the shard's other jobs too. Simulated, 240 of 300 machines give back a heavy job, and a light one comes after 270 s:

| rule | the light job | the heavy job |
|---|---|---|
| strikes belong to the machine | 502 s | 915 s, 4.33 reads a group |
| **under edition 3, those for giving back or running out of time belong to the machine and the job** | 56 s | 912 s, 4.32 |

No fix before the log could do it: the gate does not know which job a machine will draw from. Two options were not built.
Keeping one count of strikes and narrowing only the bench would let the light job's clean hands forgive the heavy job's strikes.
Keeping every failure by job would give a broken machine a fresh start in each of 500 jobs.

Strikes had also told the job not to count on an owner's budget. Without that a job that needed its limit lifted did not finish,
so a job with such failures now leaves out the owners who have never reported and have a machine with four strikes in it.

It first left them out after one failure, and a review found two faults in that. When 500 of 2,000 owners slipped once, the limit lifted though the job had room at half the cap.
And where the limit was one group, the slip spent it: the owner could report only after a lift, which did not count on it. That job was still held after 15 minutes, and now ends in 82 s.

## Groups that fit nowhere, or almost nowhere
The same review found that once only such groups are left, every hand is a strike, and the fleet rests 256 s between their 24 readers. Edition 2 had that for
giving back, and edition 3 had spread it to time limits. But that rest is also what leaves a large group to the few machines that can do it.
Simulated, 300 machines and 10,000 groups of 1 s, of which a tenth are given back. Means of two or four seeds:

| a hand of tasks that others could not do either earns no further strike | they fit nowhere | the same, with 100 machines that fit nothing | they fit on 4 machines |
|---|---|---|---|
| never (edition 2) | 3 h 41 min | 2 h 45 min | 19 min, none lost |
| if the owner has had a result | | | not run: where each owner had one large machine and three small, a sound combine was given up |
| if the machine has had one in this job | 5 min | | 10 min, **175 sound groups given up** |
| and no retried task was accepted in the last two minutes | 5 min | 43 min: the small machines' leavings kept it waiting | 11 min, none lost |
| and none with four readers to spare | 5 min | 5 min | 12 min, none lost |

The first two passed every test that there was. Each was caught by asking whom the excuse would also let off.
A second review then sent the four machines away for five minutes, and the last rule gave up **429 sound groups**. Remembering a rescue for an hour still lost 552 in one seed.

**So the last rule applies to time limits only, and giving back stays as slow as in edition 2.** Hours are a smaller harm than lost results, and a group that fits nowhere cannot
be told from one whose machine is away. With time limits, edition 2 took 3 minutes where no machine was fast enough, and lost 336 groups where four were. The rule takes 5, and loses none while the four stay.
If they are away for five minutes it loses about 450, and edition 2 about 420.
A third review mixed the two: a tenth of the groups too long for all, and a tenth that fit on four machines. The four were benched for the hopeless groups, and 232 to 280 sound ones
were lost, where edition 2 lost none. A machine that has done a task that four others could not is now always excused, and none is lost, in 2 hours against 1. With only 50 such groups, both editions lose most of them.

It costs two bits for each machine in each job. A job that changes edition when only such groups are left has no such bits, and took 22 minutes.

## What remains
A benched machine asks the shard every 2 s while that job has cards, since another job may have come.
Where nearly all are too small and a task takes minutes, the hold can come before the first result.
A group that passes its time limit on all but 1 to 3% of the fleet can still meet 11 proven machines first, and be given up: up to 1.5 of 200 such groups in a run, against 7 to 14 under edition 2.
