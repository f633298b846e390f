# One machine's word on times

*This still holds.*

## The problem
`machine-that-slows-holds-a-small-job` seemed to be about a slow machine. A trace showed that its one report had made a job of 7 s tasks think that they took 11 minutes.
So `false_words_test.go` has one machine of 60 give right results first, with false times or a false pace, and then stall. Half of its runs have an election, and each has a merge and a rerun.
Tasks take 25 s, and may be kept for two hours. These are the longest of 48 runs, in simulated time.

| it says | 30 groups, before | now | 300 groups, before | now |
|---|---|---|---|---|
| the truth | 3 min | 3 min | 9 min | 9 min |
| that a task took no time | 4 min | 3 min | 2.8 h | 9 min |
| that it took for ever | 5.5 h | 28 min | 9 min | 10 min |
| that it is the quickest | 2 h | 3 min | 10 min | 9 min |
| that it is the slowest | not done in 30 h | 5 min | 4.9 h | 9 min |

Honest machines also left with paces of up to 65,536 times the true one, and carried those to other jobs. The cap was never at stake.

## Causes and changes
| cause | change |
|---|---|
| Each time was held against the earlier ones, so the first set the measure | The first 64 are counted afresh each time, against the median of their owners |
| A far-off time counted in full once, which is enough in a small job. And a boast cut the other reader's time down | A time counts as the expected one if it is far above both the usual size and the other reader's |
| A size is a sum of times over a sum of paces, so a slow claim outweighed all others | A sample weighs at most 16 |
| The usual pace was the median of the claims, and honest machines make none before a job's 64th time | An owner counts once, and up to eight machines with no pace count as even |
| A new leader believed any time up to the time limit, for each piece | The job's age bounds it, and so do the machine's cores |
| A machine's own pace said how long its tasks may queue | That counts up to four times the usual |
| A task behind an abandoned one had four long tasks' time of its own | It is abandoned once it is late |

With the first three, 9 of the test's 18 cases still passed 15 minutes. With the next three, one did. The last took the known issue's worst run from 66 s to under 60, where it had been 585.

## What it costs
In the model, three seeds each, `fast-and-slow` takes 1.44 floors where it took 1.45, `short-sessions` 1.49 as before, a fifth of `real-fleet` 1.155 as before, and a quarter of `real-work` 1.27 where it took 1.29.
`slow-tasks-fast-few` takes as long, at 4.1 to 4.45 reads a group in place of 4.2. Those runs lacked the last row.
A liar can still cost a job some dozens of tasks' time, where the other reader of its task stalls too.

## A test that showed nothing
`TestElectionsRenewNoBudgetForCopies` failed after this change, but had passed by its seed: before it, 4 of 12 seeds failed. It ended the delay before the job, so copies overtook the first attempts and earned more.
It now keeps the delay to the end, with the same limit, for 12 seeds. Half of its leaders last 30 s, and only those runs fail when a new leader is made to forget what was spent.

## Beside a run of elections
The test of stallers and their accomplices was run with an election every 45 s, for four or seven minutes. The bound of 1% held: a quick accomplice got 0.71% of the copies.
One that only boasts got 0.55%, and 0.36% before this change, where with no election it gets next to none. A new leader has timed nobody, and honest machines have no pace yet.
Those jobs now end three to five minutes after the elections do. Before, five of six ended within five minutes of their start. Why was not traced. If elections never stop, such a job stands still.

## A boaster that is never timed
It needs no election. A machine that takes only lots is never timed, so its claim of twice the usual speed stands. An even share of the copies is 0.066%, and the bound 1%.

| who is ranked among the quickest | the boaster's share | with five elections | `fast-and-slow` in the model, four seeds | small jobs in a quarter of `real-work`: median, slowest |
|---|---|---|---|---|
| **any machine that claims a pace** | 0.47% | 0.60% | 1.41 to 1.45 floors | 35 s, 78 s |
| only those that the leader has timed | none | 0.14% | 1.61 to 2.07 floors | 42 s, 100 s |

The first stays, since the bound holds. The second looked nearly free on one shard: 1.162 floors against 1.155, over 12 seeds of `BenchmarkRealFleet`.
But machines keep to one shard, so a small job's has timed almost nobody. A pace that another shard has timed and signed should close it, and was not built.
