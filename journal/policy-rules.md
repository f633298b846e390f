# A type for each rule, and one rule for few owners

*This still holds.*

## The problem
The policy of release `59ac79b` was one struct that all 14 files reached into: 44 of the 76 references between files ran back up. It had 74 named constants,
special cases for tasks under 20 ms, and the wording of every hold. Two of its rules were wrong.

- **It believed claims about memory.** A task that was given back went only to machines that claimed more. Two owners got 60 of 60 forgeries accepted that way, and one held a job alone.
- **It had three rules for an owner who left a task undone**, each with a count of tries that an unanswered call used up. Four owners were held for good if one failed and was away for 20 s.

## The structure
Each rule is a type with its own state: `window`, `budget`, `combiner`, `lots`, `retries` for a job, and `market`, `watch`, `switchboard` for the shard.
A job's rules share a `setting`, and refer only to those before them. Wording and forecasts are in `jobstatus`, which reads a plain struct.

What went: the deck for large machines, shared lots, hold limits and windows for tiny tasks, the estimate of the links' delay, the warming of caches, and a second meter for draws.
The rules now share four scales of time, where most had their own. No reference between files runs back up.

## Its size
There are 37 named constants. A ratio of lateness, `farOff`, had also served as a plain 4 in ten other places. Three of those now have names, and the rest are gone or follow from something else.
Halves and doubles in the code are not counted.

| without tests | release | now |
|---|---|---|
| lines | 2,817 | 3,145 |
| those that are neither blank nor a comment | 2,239 | 2,421 |

So **the aim of a smaller policy is missed**. Some 75 lines are the wait for a job's data, and seeded lots make the policy follow each task's names, ticket holders and lists, which a lot of its own drawing did not.

To find rules to delete, each was switched off in `BenchmarkUnlikeFleets`: models of nine drills, three seeds each. Times differ by about 2 s between sets of seeds. These stay:

| switched off | effect |
|---|---|
| a copy that decides its task is repaid | `uneven-speeds` takes 115 s for 74 |
| an owner tries again first on a tight budget | 0.16 reads more on `everyone-slips` |
| a machine in poor standing waits for a lot's card | 0.24 reads more where half of the fleet fails |
| the wait for a core makes no task late | 0.05 reads more on `uneven-speeds` |
| allowances come in lumps | 0.46 requests a grant there, for 0.38 |
| a stuck machine gets no further card | 5 s more on `laptops` |
| a lot counts a machine's queue | small jobs beside large ones take 9.7 s for 7.6 |
| a lot leaves out owners who need their room | 2 s more on a small `real-fleet` |
| a much slower machine may not stand in for its owner | nothing on these, but `BenchmarkRealFleet` takes 1.172 times the floor for 1.159 |
| a lot waits for an owner who is answering; a disowned task puts its machine last; little is held ahead on a tight budget; a paused machine's time is clipped; a result's wait for a request is not lateness; a job far under its share is foreseen by its own rate | next to none. They come to about 25 lines, and guard against what the model lacks: passes that the audit reports, false claims of cores, pauses, and other shards |

These went:

| removed | cost |
|---|---|
| the watch's queue, and its reading ahead. It goes round all machines in order | a look at each idle machine twice a second |
| a second clock for deserted jobs, and a third for recalls | [the floor of the limit had to stay](enough-owners.md#owners-who-are-reachable-and-never-work) |
| a second case for handing an attempt on | [see there](copies.md#an-attempt-changes-machines-for-one-tasks-time) |
| a growing pause while a job's data is fetched, and a longer one for unfit machines | more bids are handed back, up to the rate that the placers allow |
| larger hands of tiny tasks before a job is timed | none on these models, which have no task under 20 ms |
| a long task's part in when cards count as undealt | none |

## A new job in a fleet with no idle core
Until a result had been accepted a job got only idle cores, and machines that hold work ahead have none. In the model three small jobs took 74 s beside two large ones, which is until those ended.
Real machines are idle often enough that `small-beside-large` passed. A job that is not yet timed now gets a task a core, and up to four once it has results: 8 s in the model.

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

`churn` ends with lots whose owners are all away, and with groups that wait on slow machines behind combines from several shards. On eight cores of a busy host:

| | seconds, by run |
|---|---|
| a lot is drawn again 1.5 s after its last call | 44.0, 43.7 |
| half a second after | 41.7, 43.2, 41.7 |
| and a machine is stuck if each core has an overdue task, though it reports on others | 41.0, 38.7, 40.1, 37.1, 40.0 |

`slow-tasks-fast-few` takes three tasks' time, 511 s, where two would do. Its 800 combines go by lot among 1,000 owners with one core, so some lots name only owners who already run one.
To avoid that takes further passes, which the audit reports.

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
