# Who gets a job's last cards

*Partly replaced by [one-estimate.md](one-estimate.md).*

## The problem
With machines that differ sixfold in speed, and cores that hold work ahead, a job that is 99% dealt can still be a long task on the slowest machine from its end,
and then two rounds of combines. The target for `real-fleet` leaves 28 s over the floor for that, for the start, and for all else. The first version took 47 s on real processes.

## Method
`BenchmarkRealFleet` in `internal/policy` runs the real kernel and policy against a model of one shard and a third of that fleet, with no links, on a simulated clock. Each row changes one thing.
Seeds differ by about 0.01, so only the larger differences mean anything.

| variant | time over the floor |
|---|---|
| as it then was | 1.151, 1.156 |
| any machine may take the last cards | 1.190 |
| "quick" is the quickest twelfth, or third, and not the fifth | 1.159, 1.155 |
| a long task is 2 or 3.2 deviations over the mean, and not 2.5 | 1.159, 1.152 |
| a lot has 1 or 48 rivals, and not 16 | 1.207, 1.173 |

So it matters that slow machines are kept from the last cards, and little where the line is.

## Knowing that the end is near
Everything above depends on how long a job's fresh cards will last.

| estimate | time over the floor, by seed |
|---|---|
| cards left over the job's own rate | 1.156 to 1.188 |
| three quarters of that | 1.144 to 1.169 |
| half | 1.138 to 1.162 |
| a third | 1.162 to 1.164 |
| **the cores of all open jobs, divided by their shares until each ends** | 1.143, 1.145, 1.146, 1.151 |
| 0.7 of that | 1.143 to 1.159 |
| half | 1.152 to 1.172 |

That halving the first estimate helped was the clue. Fifty jobs end close together, and each that ends gives its cores to the rest, so the last ones end far sooner than their own rates say.
In the model, the estimate that knows this is best with no factor at all.

## What the model could not show
It has one shard. On real processes, with six shards and a fifth of the fleet on a busy host, the same policy took 1.245 times the floor.

- **The shard that opened first got two thirds of its share.** Placers shared out machines, not cores. The whole fleet sat down at the first shard, and the large machines,
  which ask most often, were the first to move on. Its jobs ended last and in a rush. With a seat for each core: 1.206.
- **A job's times were those of its last 512 tasks.** When machines had just joined it those were the quickest, so a long task seemed 10 s and not 13, and slow machines got last cards.
  At its end they were the slowest, so it seemed 22 s, and nothing was late. They are now those of its last quarter, which gains 0.004 in the model too.
- **A shard cannot see that others are about to end.** With the time left taken as 1, 0.7 and 0.5 of the estimate, twelve jobs took 1.186, 1.178 and 1.190 times the floor, at 4.010, 4.004 and 4.002 reads.
  One run each, side by side. The shards now [tell each other](#all-shards-ends-and-batches-to-the-last).

## Holding ahead has its own tail
- **`rare-long-tasks` took 6.03 to 6.04 reads a group, where 6.02 are allowed.** Counting each copy by its cause showed two. Of about 750 extra reads, most were of tasks on one-core machines that held eight ahead.
  Some stood behind a five-minute copy, which the lot had put there: it now prefers several cores. The others were called late after 1.5 s in a queue of 2 s: they now get up to 3 s for the tasks before them.
  With the slow tasks cut to 20 s, six runs gave 6.008 to 6.014.
- **Small jobs took 7 to 9 s and up to 4.46 reads in `small-beside-large`.** Their first results, and their last before the end was in sight, waited up to 5 s to share a request.
  A job now asks for prompt results from 5 s before its last groups are due, and from its start if it has few cards.
- **Two savings of server CPU slowed `churn` from 34 s to between 39 and 49.** A call was waited for as long as the links' delay, which stayed at its worst once a queue had drained: it now fades.
  That gave 38 s. And the lot preferred machines that held work, which cost 0.2 reads a group there: it now does so only for tiny tasks. That gave 33.3, 33.5 and 33.7 s.

## All shards' ends, and batches to the last
With bids, `real-fleet` took 1.171 times the floor at 0.42 requests a grant. In the model its ends had 3.5 times the steady rate of requests, for two reasons.
From about 27 s before a job's last card a machine held nothing ahead, and reported each result at once.

[A trace of every attempt](../experiments/job-endings) shows where the 32 s over the floor of 188.7 s go. This is the run at commit `5e184c4`, in the first row of the last table.

| | seconds |
|---|---|
| the start | next to none: the first 4 s deal 2.6 times the steady rate |
| the last fresh card is dealt, after slow machines have been turned away for 30 s, and combines have taken 3.9 s of each core | floor + 7 |
| the last groups end. A long one takes 10 s on a quick machine, and some wait behind other shards' tasks or for a request | + 15 |
| the last combines end, on machines of about the mean pace | + 10 |

Retries and copies take under 0.01 reads a group, and combines have one level. A long task and then a long combine, at the best paces that the lots allow, are about 20 s of the 28 that the aim leaves.

Three faults showed, none of them in the model.

- **A shard that lagged by 13 s got all the machines that the others had turned away**, at four times its own rate, and gave them batches. That run took 1.241.
  The directory now passes round each shard's work, share and cores, which replaced a fixed factor of 1.4.
- **After 1.4 s without a draw, any machine could take a job's last cards.** But a job waits that long just for its turn among the others. Machines of pace 2.3 then got 25 s tasks. The bar now falls gradually.
- **In a quarter of the fleet, combines waited for the job's end.** Machines keep to one shard, so most owners never got a ticket. From a job's middle, lots now go by a list.

How much to hold ahead, and when to report at once, in the model. One seed each, and seeds differ by about 0.02.

| held ahead near the end | results go at once from | time over the floor | requests a grant | peak over steady |
|---|---|---|---|---|
| nothing | a long task and 5 s before the last card | 1.145 | 0.337 | 3.7 |
| half of the machine's time left | 5 s before the last card | 1.157 | 0.277 | 2.9 |
| the same | **5 s before the last groups are due** | 1.155 | 0.252 | 1.55 |
| the same | never | 1.167 | 0.244 | 1.4 |

On real processes, three drills at a time on one host of 32 cores, one run each:

| variant of commit `5e184c4` | time over the floor | requests a grant | peak over steady |
|---|---|---|---|
| **as it is** | 1.171 | 0.267 | 1.8 |
| a quarter of the time left ahead | 1.173 | 0.282 | 2.2 |
| that, and results at once 5 s sooner | 1.194 | 0.295 | 2.6 |
| 4 s less ahead for a machine that works for another shard, and the bar falls half as fast | 1.175 | 0.293 | 2.9 |
| that, and quick means the quickest eighth | 1.167 | 0.289 | 2.6 |
| that, and the last 3 s of cards are reported at once | 1.167 | 0.298 | 2.8 |

No job took over 4.010 reads a group. So batches to the end cost no time that these runs can show, but **the aims of 1.15 for the time and 1.5 for the peak are missed**.
Results that wait are lost with their machine: a model of `laptops` takes 4.19 reads a group and 59 s, where it took 4.16 and 57 s.

The rules that have changed since, for [copies](copies.md#a-few-very-long-tasks-on-a-tight-budget) and [lots](policy-rules.md#calling-a-lots-winners), leave the model at 1.157 over eight seeds, from 1.162 over five. That is within its noise.

## What failed
- **Counting the tasks that machines hold ahead as cards that are left.** The model liked it. On real processes a burst of combines made the end seem far, and a quarter of the fleet took 1.335 times its floor, against 1.212.
- **A larger factor on the job's speed.** With the shards' word, 1.3 took 1.199 against 1.185. In the model, 1.4 took 1.180 against 1.145.
- **A pace for each machine on each shard.** With six shards, each saw too few of a machine's tasks, and the "quickest" were the luckiest. The machine now carries its pace from shard to shard, and a pace from few tasks is drawn toward the mean.
- **A deadline for each job, fixed when its end came into sight**, with everything after it overdue. The tail grew to 44 s.
- **Offering a late task to any other machine of its owner.** That is free, but the sibling was often as slow, and the copy to another owner waited for it. A sibling must now be quick, unless the first machine is silent.
- **Using more of the 4.02 reads that are allowed.** Calling a task late after three quarters or half of a long task's time gave 1.158 and 1.166 in the model, against 1.144, and up to 4.020 reads.
- **Copying whatever is late, at any time.** It spends budget for good, and gains nothing until the job has no fresh cards. Copies wait for the end, and each makes the next wait four times as long.
