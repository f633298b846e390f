# A few liars who answer at once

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

## Options not built
- Weighting each comparison by its owners' reads. The honest pairs are then few and heavy, so 48 comparisons would too often hold none.
- Benching a machine for disagreements that are not yet settled. One customer's careless function would bench the fleet for all, which
  [had happened before](shard-time-and-hands.md).
- Keeping quick owners from a disputed card. That changes the rule of the draw, and so the audit and every stored transcript.

## What remains
Liars still cost budget: 4.2 reads a group with ten instant ones, 5.2 with a hundred, and 6.3 with the 200. Most of that is combines.
Liars who agree with each other are colluders, and this does nothing about them.
