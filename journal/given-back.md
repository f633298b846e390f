# Tasks that machines give back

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

## What remains
Machines that are too small for a running job are benched for the shard's other jobs too, for up to four minutes at a time.
Where nearly all are too small and a task takes minutes, the hold can come before the first result.
