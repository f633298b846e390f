# Which owners get combines and last cards, and when to retry

*Replaced by [job-endings.md](job-endings.md).*

Each losing policy is a patch in `experiments/placement/variants`, and `run.sh` runs any command on it.

## The problem
With volunteers as the limit, a job should take at most 1.30 times the ideal. Three things stand in the way. Half of all
reads are combines, which cost an owner up to 64 groups of budget for one task's time. A job ends with two waits in a row,
for its last groups and then its last combines, each as long as the slowest machine that drew one. And a retry spends budget for good.

## Method
`experiments/placement` runs the real shard on the reference fleet (40,000 machines, 22,000 owners, speeds 0.5 to 3) with one
job of 600,000 groups of 2 to 10 s, in simulated time, at commit `1f8aca8`. The figures are finish time over the ideal for three seeds.

| policy | no pause | 10% paused for 90 s |
|---|---|---|
| **combines to owners with budget to spare, last cards to fast machines** | 1.185, 1.183, 1.192 | 1.247, 1.247, 1.245 |
| combines to whoever asks | 1.243, 1.240, 1.242 | 1.305, 1.304, 1.307 |
| combines only after the last group is dealt | 1.168, 1.189, 1.191 | 1.228, 1.247, 1.264 |
| last cards to whoever asks | 1.296, 1.269, 1.278 | 1.334, 1.345, 1.351 |
| time out, deal again at once, drop late results | 1.185, 1.183, 1.192 | 1.253, 1.260, 1.257 at 4.008 reads a group |

On the real cluster the chosen policy gave 1.18 at its first run, so the simulation can be trusted here.

## Combines
Dealing them to anyone costs 5%: owners with dozens of machines fill up on combines, and their machines then stand idle.
The rule is that an owner gets a combine first only while its share of the limit used is behind the share of the job dealt.

We expected "combines last" to lose clearly, and it tied. It is simpler, too. We kept the rule for what this one job does not
show, and did not measure: held back, the combines are half the job's reads and come all at once, with fan-ins chosen when
owners still had room, so a tight fleet would have to split most of them.

### How large, late in a tight job
A combine was a third of the mean owner's room. Late in a tight job most owners are full, so that came to one input, and the few owners with room
then did a thousand single combines on their few machines. It showed when [earlier deadlines](hand-size.md) took `pause-storm` from 136 s to 153.
Once half of the budget is spent, the size now goes by the owners who have more than the mean room. Simulated seconds:

| fleet | by all owners | by the roomier ones |
|---|---|---|
| `pause-storm`'s, 8 and 6 seeds | 128 to 151, mostly near 148 | 118 to 131 |
| 805 owners of one machine, where 803 are enough; mean of 4 | 84 | 71 |
| 805 and 830 owners of several | 60, 57 | 58, 55 |
| 1,650 owners of up to 30 machines, with a limit of 10 groups | 16 | 9 |

Reads a group stayed at 4.00. It costs a pass over the owners five times a second, and only for jobs that have few owners for their size.

## Last cards
Keeping slow machines from the last cards saves 9%, which is the difference between meeting 1.30 and not. A machine's pace
is measured by the shard's clock, so it cannot be claimed. The rule gives way after 300 ms without a draw, and never applies to
a card that was put back, since that would help a fast accomplice (`steering.md`).

## Retries
On a fleet with budget to spare, plain time-out and retry is nearly as good. The difference is in a tight one. `pause-storm` has 2.5% spare
budget, and pauses a tenth of its machines twice. On the real cluster, one run each at commit `f77c34c`:

| policy | outcome |
|---|---|
| time out, deal again at once, drop late results | **never finishes.** Every owner is full with 2,695 reads still needed, and the job is held, asking for 21 more owners |
| **late results count; then a free hand-over; then a retry, only after the fresh cards and only from spare budget** | finishes in 132.7 s, at 4.085 reads a group |

Spare budget is the reachable owners' headroom, less the reads still needed, less the k−1 owners' limits that guarantee the finish
(`enough-owners.md`). That is close to exact: the run spent 2,550 of the 3,000 spare reads, and kept just the 450 of the guarantee.
The starting model's worst-case guard spent none, and was 44% slower than an unguarded retry that happened to fit.
