# One account of spare reads, and paces that hold where machines differ a hundredfold

*This still holds. [Some of its rules have since gone](which-rules-stay.md), and that entry has later figures.*

`real-work` took 1.2 times its floor, but the scheduler was tuned to it. On fleets that were drawn from a seed it took up to 2.9.
All figures here are from the drills' model. *Floors* are time over the online floor, as a geometric mean. The generator draws four kinds of fleet:
`cards` (a few GPUs among many processors, where the limit binds the GPUs), `churn`, `tight` and `bursts`. Only seeds 1 to 10 and 101 to 130 were used to tune.

## What a model's study found

A simple reference scheduler with the same bounds on placement took 1.25, 1.70, 1.37 and 1.16 floors, where ours took 2.04, 1.80, 1.63 and 1.50, on seeds 1 to 5.

| cause | seconds saved in bursts | in cards |
|---|---|---|
| machines go on with tasks that are decided | 100 | 29 |
| late copies are refused by their quotas | 66 | 28 |
| a combine of 50 ms waits for a slow core | 62 | 2 |
| GPUs' room goes to combines, and none is left for copies | 24 | 10 |

Its patches of 53 lines gave 1.41, 1.90, 1.66 and 1.34. They broke four tests, and used a core that was not lent. It advised against a rewrite.
Pace from progress, refusing needless slow machines and preferring steady ones gained nothing in that study. All three are kept here, since they gain once paces are right.

## What the traces showed

The study missed the largest cause: **paces were wrong wherever machines differ a hundredfold.**

- The first results come from GPUs, so an even pace is a GPU's. A processor had no pace until it finished a task, minutes later, and so passed for a GPU. Lots for copies chose it.
- A slow machine weighed up to 16 times in a job's size, though its pace rested on one task. Jobs with the same tasks had sizes from 0.9 to 10 s, and never recovered, since the mean was over all samples.
- The leeway that lets slow machines in when the end moves off reached 2³² within a minute, and never came back.
- A shortcut in the budget gave a bound on the spare reads, which near a job's end was a few hundred where 100,000 were there. Copies then stopped.

The model was also unfair to the real code in two ways. Real machines ask for their list every 10 s, and so dropped decided tasks already. They also top up their queue before it is empty.

## The design

A job ends sooner only if every attempt that would end as late is copied. So a copy's price is the reads of all those, and its gain is how many times sooner they would end.
That one comparison replaces the shares for slow and last attempts, `gainsOnlySeconds`, `affordsSeconds`, `isUnusual`, `isLast`, `coversTheWorst` and the leeway.
Two bounds stay, since tests of overloads and of tight jobs fail without them: guesses have a hundredth of a read a group, and the account keeps half of its reads.

## Results

Seeds 1 to 10. A seed now gives the same play each time, but any change of a rule moves one seed by up to 0.3 floors, and a mean of ten by about 0.05.

| floors: mean, worst; reads a group | before | now | now, with `-faults` | goal |
|---|---|---|---|---|
| cards | 1.84, 2.71; 4.26 | 1.27, 1.44; 4.18 | 1.27, 1.47; 4.19 | 1.4, 1.7; 4.25 |
| churn | 1.87, 2.61; 4.48 | 1.69, 2.20; 4.38 | 1.78, 2.55; 4.39 | 1.8, 2.3; 4.55 |
| tight | 1.46, 2.87; 4.29 | 1.44, **2.83**; 4.14 | 1.50, 2.87; 4.14 | 1.6, 2.5; 4.3 |
| bursts | 1.61, 2.85; 4.32 | 1.22, 1.34; **4.22** | 1.23, 1.33; 4.21 | 1.3, 1.7; 4.2 |
| a trial's median and ninth decile, s | 30, 49 | 10.8, 15.8 | 11.4, 17.8 | 15, 30 |

Cards 112 takes 1.89. Part of the gain is the model's own: with only its mends and combines at once, seeds 1 to 6 took 1.98, 2.03, 1.63 and 1.49.
The reads of bursts are the processors' first tasks, which they take before anyone has a pace, and which are copied at the end.

On real processes, once each, with two drills sharing four cores:

| drill | real: s, reads | model: s, reads |
|---|---|---|
| tight 1 | 168, 4.23 | 158, 4.16 |
| bursts 7 | 144, 5.12, and a median trial of 14.5 s | 158, 4.60, and 16 s |
| churn 3 | 138, 4.37 | 168, 4.33 |
| cards 112 | 328, 5.15 | 289, 4.42 |

So the model is not within a tenth for two kinds, and real fleets with GPUs read half a read a group more than it says. [The worker was at fault](model-and-real.md).

## What each rule gains by itself

Each row takes one rule away. The rows for bursts are from a slightly earlier build.

| without | drills | floors | with it |
|---|---|---|---|
| room that is kept for the end | cards 1, 2, 5, 8, where the limit binds most | 1.71 | 1.37 |
| | cards 3, 9, 111 to 113, 116 | 1.29 | 1.37 |
| calling quick owners last for combines | the second set | 1.46 | 1.37 |
| several tries for a far quicker machine | the first set; the second | 1.56; 1.34 | 1.37; 1.37 |
| slowness from unfinished tasks | bursts 1 to 8; the two sets of cards | 1.28; 1.34, 1.35 | 1.21; 1.37, 1.37 |
| calling a machine with no pace late | bursts 1 to 8 | 1.27 | 1.21 |
| counting a machine that often leaves as slower | churn 1 to 10 | 1.78 | 1.69 |
| an attempt to spare for the last groups | churn, 16 seeds | 1.82 | 1.70 |
| drawing again once the named have gone | tight, 30 seeds | 1.45 | 1.40 |
| calling off at once, and not at the machine's next list | bursts 1 to 8 | 1.23 | 1.21 |
| taking quickness from the slowest eighth, and not the median | cards 111 to 113, 116 | 1.58 | 1.34 |

The account and the mended sizes came in one step with the kept room, so they had no figure of their own. The account [now has](which-rules-stay.md#the-account-by-itself). Together they took cards 1 to 6 from 1.98 to 1.49.
The rules were not cut as far as was hoped: six quotas and the leeway went, and about as many rules came, with shares.

## What failed

| tried | what came of it |
|---|---|
| to refuse a machine whenever quicker owners have the room for its cards | cards went from 1.27 to 1.60 on four seeds. A few hundred processors have the room, and lack the cores. The owners must be four times quicker, until the cards are nearly gone |
| several tries for a far quicker machine, for any attempt | the GPUs' last reads went to middling attempts, and rare long tasks stayed on processors: 2.02 floors in cards 8, and 1.38 without. An owner was also named for 0.52% of the last retries, against a bound of 0.5%. It is now 0.44% |
| haste for tasks of 30 ms | where half of the fleet lies, the liars are the quickest, and a job did not end |
| to call any owner last whose room a combine would take | combines went to hoarders, who have the most room, and a job that used to finish was held |
| to wait with any rise of the limit once the fresh cards are gone | a job with no spare reads then makes no copies, and three tests of progress failed. It waits only at half the cap, with under 16 groups left |
| 14 more readers for a task that has only been copied | churn: 1.77 against 1.70 |
| to weigh a shard by the pace of the cores that it holds | bursts: 1.21 against 1.23, which is noise |
| to give a machine with no pace the slowness that others with none have shown | no fewer reads |
| to take a machine with no pace for as slow as its oldest task is old, by the shard's own clock | bursts: 1.21 against 1.24. But hoarders then seemed slow, were never called, and kept the last room: 12 tight jobs of 30 were held, against 5 without. That was then 9 of 80, and 4 before this work. [A larger count](bugs/scheduler/hoarders-hold-a-tight-job.md), on the known issue's own fleet, shows no rise |
| to start copying two and a half times as early | churn: 2.09 against 1.98 |
| to let slow machines hold work ahead near the end | a false claim of speed won 2.3 times its share of retries, where the test allows 2 |
| a price three times as high | no fewer reads: the copies that cost most gain fiftyfold |

## Why tight jobs crawl

In tight 2 seven jobs have a limit of 1, and need 316 reads of 330 owners, of whom a third are away at any time. So they must wait for nearly every owner to come by.
That no rule can shorten. But their last lots named owners whom a placer had seen go, who count as reachable for two minutes, and after 32 draws a job drew again only every 25 s.
A lot whose owners have all gone is now drawn again at once, if another is there. `status --why` names the wait.

A second cause showed in bursts 7. An owner who has just answered a call is taken to be working through its others, and its lot is then not drawn again. That stood for a long task's time, even if the owner had left, so last combines waited up to a minute beside idle machines.
It may be the wait of 47 to 49 s that was seen near a job's end among 50,000 machines, but that drill was not at hand. With every server down for 45 s, `fast-and-slow` takes 1.52 floors in the model, from 1.83.

## The test of a fleet in which every machine slips

At `525c1981` it held seed 2 to 20 s. It now holds each of twelve seeds to 25 s, and their mean to 21.5 s. Before this work those took 19.2 to 21.5 s, with a mean of 20.3, so nine failed the old bound.
It is a little less strict: a slowing of up to 6% passes, where the old one failed by chance at any change in the order of draws. The mean is now 20.6 s, so 20 s cannot be put back.

## Reads kept for losses that could not come

That test passed while the drill `everyone-slips` missed its 200 s, five times of five. `9d256c25` was suspected, but the rule came with the account, in `9af5575c`.
The account keeps 32 reads for each machine that has left or disowned a task, up to a read a group, and a quarter of that from copies of abandoned attempts. A dump of its balances on real processes showed 1,929 such departures, so 5,000 reads were kept, of 4,964 that were spare.
Only 268 attempts were still out, all abandoned. None could be copied, so each round of them waited two minutes to be lost.

What is kept is now at most four times the attempts that are out and the reads still to come. Four leaves one read for each of those after copies of abandoned attempts. No other factor was tried.

| | the model with `-faults -all-online`, s | real processes, s | |
|---|---|---|---|
| before | 30 of 48 seeds miss 200, and 7 take under 100 | over 200 | |
| nothing is kept from abandoned attempts, as at `525c1981` | 67 to 188 on 16 seeds | 65 | the limit rose in 1 of 96 tight jobs, which fails a test. Combines also used up the allowance for abandoned attempts |
| **no more is kept than can be lost** | 39 of 48 take 44 to 76, and the rest 145 to 159 | 43, 41, 47, 49 | |

The release took 34, 36 and 34 s on the same eight cores, after those runs and not in turn with them.
The four generated kinds score as before on seeds 1 to 10, and with `-faults` each of the 40 plays gives the same figures.

**One seed in five still takes about 150 s in the model.** In the four that were traced the job had at most 13 spare reads at half the cap, and could just finish under it if its 1,100 or more late attempts came back.
It therefore waited until they were lost before it raised its limit. That is the rule that the margin comes before time, and it was left. Whether the release stalls as often was not measured.

## To measure on a whole host

[Four of these have been](model-and-real.md#against-525c1981). Run `capline drill FILE --out DIR` three times each, in turn with the release, for `real-work`, `real-fleet`, `short-sessions`, `fast-and-slow`, `shared-model` and one generated drill of each kind.
In the model, on an earlier build and once each, `real-work` took 1.22 floors against 1.31, and `real-fleet` 1.20 against 1.18. `short-sessions` takes 1.48 against 1.49 over twelve seeds, and `fast-and-slow` about 1.33 against 1.54.
