# A type for each rule, and one rule for few owners

## The problem
The policy of release `59ac79b` was one struct that all 14 files reached into: 44 of the 76 references between files ran back up. It had 74 named constants,
special cases for tasks under 20 ms, and the wording of every hold. Two of its rules were wrong.

- **It believed claims about memory.** A task that was given back went only to machines that claimed more. Two owners got 60 of 60 forgeries accepted that way, and one held a job alone.
- **It had three rules for an owner who left a task undone**, each with a count of tries that an unanswered call used up. Four owners were held for good if one failed and was away for 20 s.

## The structure
Each rule is a type with its own state: `window`, `budget`, `combiner`, `lots`, `retries` for a job, and `market`, `watch`, `switchboard` for the shard.
A job's rules share a `setting`, and refer only to those before them. Wording and forecasts are in `jobstatus`, which reads a plain struct.

What went: the deck for large machines, shared lots, hold limits and windows for tiny tasks, the estimate of the links' delay, the warming of caches, and a second meter for draws.
The rules now share four scales of time, where most had their own. That leaves 36 named constants, and no reference between files runs back up.

It is no shorter: about 3,130 lines against 2,817, of which some 85 are the wait for a job's data. Seeded lots make the policy follow each task's names,
ticket holders and lists, which a lot of its own drawing did not.

To find rules to delete, each of these was switched off in the model: of `real-fleet`, and for three seeds of six unlike fleets. Those that showed nothing come to about 30 lines,
and some guard against what the model lacks. So **the aim of a smaller policy is missed**.

| switched off | effect |
|---|---|
| a job's share among its shard's jobs, in foreseeing its end | none. All shards' shares replaced it |
| a machine with late tasks holds nothing ahead | 5 s more on laptops, and 0.02 reads more where a few tasks are long |
| a machine whose report is overdue is called last | 0.006 reads more there |
| allowances come in lumps; a lot waits for an owner who is answering, and counts a machine's queue | 0.45 requests a grant on uneven speeds, against 0.35 |
| a paused machine's time is clipped, and little is held until a job is timed | 0.02 reads more on uneven speeds |
| a much slower machine may not stand in for its owner | 1 s more on `real-fleet` |
| owners who wait for their allowance are spaced out | none, but the model's offers are free |

## Memory
What a task needs follows from the manifest, and giving it back is a failure like any other. The price is that a group which fits only a few machines is read by up to 14 others
and then parked, where it waited for a large one after two. The test allows one forgery in 60, which is chance.

## Few owners
One rule: an owner is called for as long as it is known if too few others are left who have not read the task. Only failures count as tries.
In 5,000 seeds of four owners that fail up to one attempt in ten, step away for up to five minutes and lose their leaders, every job finished
(`go test ./internal/policy -run StepAway -few-seeds 5000`).

- **Counting owners with no room as "not left" failed.** In 6 of 1,000 simulated storms a job waited ten minutes for a machine that always failed, when it needed a higher limit
  or more owners, and did not say so. Owners who are only full now count, so the task gets a card and the shortage shows.
- **A rest was fixed at the fault.** A machine whose good results had no checker yet rested four minutes for one failure in fifty. The rest now follows the score as it is.

## Calling a lot's winners
Figures are from `BenchmarkRealFleet`, in which seeds differ by about 0.015 and the release took 1.149 times the floor.

| step | time over the floor |
|---|---|
| the best of the four or five who are named, each judged by its best machine | 1.199, 1.216 |
| each judged by a machine at random, and no much slower one may stand in | 1.179 |
| the same with 15 passes, which the audit would report | 1.156 |
| a least room that leaves out owners who use all their allowance | 2.5 s less of dealing, of 194 |
| combines of half the usual room, and not a third | 1.7 s less again |
| a machine counts as stuck only if *all* its cores hold doubtful tasks | 1.143, 1.172 |
| the last fresh cards go by the quickest eighth, and not quarter | 1.134 to 1.171 |
| only machines slower than the mean are passed over | 1.150, 1.162, against 1.171, 1.177 for passing over all but the quickest |

The last step was for fairness, and cost nothing. An owner who claims to be instant gets 1.9 times an even share of retries in a short job. It got 10 times in the release, and 2.3 before that step.

With these steps `real-fleet` took 1.171 times the floor on real processes, at commit `decdfdc`. [What is left](job-endings.md#all-shards-ends-and-batches-to-the-last) is mostly a last task and its combine.
`churn` took 36.6 and 38.6 s at 4.23 reads, and the small jobs of `small-beside-large` 4.6 to 6.1 s.

An owner can take only a card that it is named for, so the test counts how often 40 spies among 2,000 owners are named, at a bound of 0.5%.

| | retries | combines | combines in the job's last tenth |
|---|---|---|---|
| cutting up a combine that under half of those with room can afford | 0.30% | 0.43% | 0.66% |
| under three quarters | 0.30% | 0.41% | 0.52% |
| and naming fewer where few have room | 0.30% | 0.41% | 0.46% |

Some tasks have several lots, and over 16 seeds a retry in the last tenth came to 0.46%. With a quarter more entrants than one lot needs, it is 0.42%, and other retries 0.25%.

Where under about 800 owners have room at the default limit, even the fewest names pass the bound for a combine.

## What failed
- **Trusting the holders of tickets as soon as they met the bound.** With a large cap that takes seven, and idle liars draw first. Sound jobs were held as broken. Half of the fleet, or 2,048 owners, must have drawn.
- **Skipping the review of a task after a vote that seemed ordinary.** If the first vote was given to an earlier leader, a disagreement went unseen, and about one simulated storm in seven hung.
- **Keeping a card from machines in poor standing for 6 s.** It cut reads from 6.1 to 5.1 a group where two thirds of the fleet fail, but stalled a fleet that all slips. The wait is now a tenth of a second for each read at stake,
  and half a second for each extra reader that the task has had. Without that last part, 2 of 10,000 sound groups were parked.
- **Looking again at untakeable lots before new ones.** After a change of leader a stalled job took minutes to know it.
- **Weighing a hopeless job by the clock.** A shard with only such jobs writes nothing, so its clock stood still, and new owners were never counted.

## The forecast
It was the fresh cards' time and a constant, so it stood still while combines ran. It now counts the combines that are left, at their own time, and the time that the last groups have had.
On four owners with a combine for each group it is off by 15 to 23% on average.
