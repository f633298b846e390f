# A moving window, and a limit that accrues

*This still holds.*

## The problem
Cards were drawn from the whole job. So a group's two readers came minutes apart, no cache smaller than the job was of use, and nothing could be dealt
before the upload's end. A window mends all three ([window-caches.md](window-caches.md) has it against the whole deck). But an owner that knows the order can then
wait for a chosen group, and spend its whole limit on a deck of a few thousand cards. With a limit of 1,500 and 2,048 cards, it would nearly always get it.

## Options
Only the last was built. The others fail on paper.

| option | chance of a chosen group | why not |
|---|---|---|
| keep the order secret | near 1, once it leaks | it is secret too, but one owner learns much of it by seeing which groups it is dealt, and a placer sees it all |
| a window that is a fixed share of the job | the fair chance over that share | twice the fair chance needs half the job |
| a limit for each owner by the second | unbounded when the job is slow | a job's speed depends on the other jobs |
| **a limit that accrues with the cards drawn, up to one window's worth** | twice the fair chance | |

A card stays in the window for one window's draws on average. In that time an owner earns one window's worth, and it can have saved one more.
So the bound does not depend on the window's width, which leaves the policy free to fit it to the cache. It costs four bytes an owner for each job, on the leader only.

## Measured
`steering_test.go` gives an owner the order, any number of machines and exact timing.

| attack | over one deck of the whole job |
|---|---|
| saving up, then drawing all that accrues while a chosen group is in the window | 1.83 |
| one burst | 0.85 |
| two owners that burst together, groups in common | 1.03 |

Two owners who timed their arrival got 44 of 8,000 combine cards, and both cards of none. With the finished policy the three are 1.57, 0.77 and 1.06, and the pair got one card.

## What failed
- **The last window does not move**, so nothing accrued over it, and large owners stood idle at the end of every job. They now get that window's worth at its start.
- **A window that drained while it waited for the upload** would tell an owner which few groups it drew from. The kernel deals nothing unless it is full.
- **With few owners, all of them can be out of allowance at once**, and then nothing is drawn and nothing accrues. The window doubles when that happens. A wider window lets owners save more, but gives them nothing.

## What it costs
An owner with more cores than its share of the job can use is held to that share from the first second, where it used to spend its limit early and leave.
Its machines ask often for little: on a twentieth of `real-fleet`, labs and farms made 48% of the requests for 17% of the grants, until they were rested for longer.
A change of leader forgets what was saved, which can give an owner one more allowance.
