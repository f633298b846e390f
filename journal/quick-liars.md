# A few liars who answer at once

*Replaced by [policy.md](policy.md).*

## The problem
A job is held when four comparisons in five disagree, and the comment beside that rule said that it would take half of the fleet lying.
It counted machines, and the rule counts reports. Lying takes no time. In a fresh drill a fifth of the machines lied, at five times the
others' speed, and a sound job was held within 3 s as "not deterministic". No earlier drill had liars who were quicker than the rest.

Nothing can refute a liar until two honest owners have done the same task, and with uniform draws that comes late. Until then it counts as proven.

## Four steps, each found by the failure of the one before
The test has 1,000 honest owners, and liars of four kinds: 10 and 100 instant ones, 10 with a hundred machines each, and 200 at five times the speed.

1. **Comparisons count only between owners who have read at most twice the mean.** The false hold went. The job then finished with a
   sound combine given up, since liars had drawn it eleven times running.
2. **While the quick owners' comparisons mostly disagree, those owners wait** until the others have caught up. The first three kinds passed.
   The 200 still did about two fifths of the work, and a combine was given up in the first seed.
3. **Meanwhile no fault counts towards the eleven.** The limit of 24 readers still holds. All four kinds pass in 40 seeds each.
4. The drill itself, `quick-liars`, was still held. Its liars made 141 comparisons among themselves before most honest machines had reported once, and before
   they had read twice the mean. **So comparisons count only once most readers have reported, and only between owners at or under the mean.**
   The drill finishes in 31 s at 5.0 reads a group.

A function that really is not deterministic is held a little later. On 3,800 machines a job of 300,000 groups has 15,263 reads by then, where it had 11,523,
and one of 20,000 has 6,431 against 5,116.

## What other fleets showed
Each row is one simulated run, except where seeds are given.

**Step 2 is gone.** It made honest owners with many machines wait too, and two enrollments were enough to bring that on. With steps 3 and 4 in place,
no task was given up without it, in eight fleets of 16 seeds. The price is the budget that it saved.

| fleet | with the wait | without |
|---|---|---|
| 100 small owners, 6 honest giants, 2 that lie at once | 879 s, 4.2 reads a group | 182 s, 5.0 |
| 200 small owners, 10 honest giants, 10 that lie | 400 s, 4.6 | 101 s, 5.2 |
| 1,000 honest owners, 100 instant liars (12 seeds) | 34 s, 5.2 | 31 s, 6.5 |

**"At or under the mean" needed a margin.** One slow owner puts all the others over it, and then no comparison counts.
Reads a group by the time that a function which never agrees is held:

| over the mean means | 4 owners of 8 machines, 1 of one | 300 of 5, 100 of one | sound jobs held beside 700 quick liars |
|---|---|---|---|
| (the first rules) | 0.14 | 0.06 | |
| by one group | 2.02, when the budget ran out | 0.57 | 0 of 32 |
| by a quarter, after that one group | 0.15 | 0.07 | 1 of 32 |
| by a half, after that one group | 0.14 | 0.06 | 14 of 24 |
| **by one group, and by a third** | 0.14 | 0.07 | 0 of 32 |

**"Most readers" can be all liars.** On real processes three jobs came at once, the honest machines all took the first, and for 0.4 s 19 liars were the others' only readers.
One job was held, and another lost a sound task. So reports are also hasty, and no fault, until half of the reachable owners have reported, or as many as the job has groups.
That ends after two minutes, since reachable owners may be paused, and a careless function must still be held.

Their times misled too: with only liars timed, tasks seemed tiny, and honest machines got first hands of 154 s in the simulator.
Tasks now come in bulk only once a group is accepted, and not while hasty reports mostly disagree.

## Options not built
- Weighting each comparison by its owners' reads. The honest pairs are then few and heavy, so 48 comparisons would too often hold none.
- Benching a machine for disagreements that are not yet settled. One customer's careless function would bench the fleet for all, which
  [had happened before](shard-time-and-hands.md).
- Keeping quick owners from a disputed card. That changes the rule of the draw, and so the audit and every stored transcript.

## What remains
Liars still cost budget: 4.2 reads a group with ten instant ones, 6.5 with a hundred, and 6.6 with the 200. Most of that is combines.
Liars who have a job to themselves are the subject of [idle-machines.md](idle-machines.md).
Liars who agree with each other are colluders, and this does nothing about them.
