# One estimate ends a job

*Partly replaced by [spare-reads.md](spare-reads.md).*

## The problem
With tasks of minutes, on machines that differ a hundredfold and leave, a job's last hundredth took as long as the rest. The rules asked whether an attempt was *late*,
against the job's long task, and gave such copies a hundredth of a read a group. A slow machine is never late by its own pace, and its copy went to any owner, most of whom are as slow.

| drill | floor, s | what else bounds it |
|---|---|---|
| `fast-and-slow` | 159 | Its 700 fast owners may draw at most 87% of the cards, so the window moves only if slow machines draw too. When the cards end those hold 17,000 tasks, the longest of nine minutes |
| `short-sessions` | 80 | A long task takes 11 s on a quick laptop, which leaves within that time once in four |
| `real-work` | 329 | The pause and the outages cost about 30 s. A slow group's longest document takes 5 s on a fast machine, and five minutes on a slow one |
| `real-fleet` | 189 | A long group and then a long combine, 7.5 s each on the quickest homes, with 0.02 reads a group for copies |

## Method
`internal/lab/drill/model` plays a drill file with the real kernels, policies and books of bids, and modelled machines that run pieces and save them.
With the last release's rules it gave 3.76 floors for `fast-and-slow`, 1.175 for `real-fleet` and 115 s for `after-most-leave`, where real processes had given over 3.5, 1.188 and 94 s.
A run takes from one second to a few minutes of one core. Two runs of one seed differ, by up to 0.1 floors where the end rests on a few tasks.

    go test ./internal/lab/drill/model -run - -bench Drill -benchtime 1x -drill FILE

## The choice
[The manual](../docs/scheduling.md#the-end-of-a-job) has the rules. Each row below takes one of them away, in the model. Figures are online floors, for three fleets of each kind.

| without | `fast-and-slow` | `short-sessions` |
|---|---|---|
| (all the rules) | 1.47, 1.50, 1.51 | 1.54, 1.57, 1.70 |
| (any of them: the last release's, with pieces and saved work; one fleet) | 3.76 | 1.99 |
| machines' word on their progress | 3.50 to the deadline | 1.51, 1.63, 1.65 |
| letting slower machines in when the end moves off | at or near the deadline, 3.8 | 1.59, 1.63, 1.66 |
| copying the worst first, and only if the share covers all that are as late | 2.38, 2.43, 2.45 | 1.56, 1.59, 1.61 |
| lots among the quickest | 1.72, 1.78, 1.86 | 1.52, 1.62, 1.67 |
| the whole allowance | 1.64, 1.69, 1.70 | 1.53, 1.54, 1.69 |
| a rising price for the second half of a share | 1.47, 1.48, 1.79 | 1.53, 1.58, 1.62 |
| an attempt to spare where machines leave | 1.50, 1.51, 1.60 | 1.61, 1.71, 1.75 |
| calling owners whose pace the shard has not heard | 1.49, 1.50, 1.51, but the small jobs use up their share. With half that share, 1.96 to 2.36 | 1.54, 1.59, 1.74 |

- Leaving owners whom a placer saw go out of lists takes the model's `after-most-leave` from 143 s to 2.
- Giving the effort for lots to the jobs that use theirs up takes a job beside 200 held ones from 96 s to 5.2, against 5.1 alone.
- Without `each` and `combine_ms`, `short-sessions` takes 2.9 to 3.2 floors at 6.4 reads: a laptop then loses whole tasks, and no policy saves them. A quarter of `real-work` takes 1.54, and 1.21 to 1.30 with them.

## On real processes
One run each, on a 32-core host whose load from other work was 50 to 550, so times and CPU are upper bounds.

| drill | before | now | |
|---|---|---|---|
| `short-sessions` | 3.3 floors, 6.7 reads | 1.49, 4.34 | with pieces and saved work |
| `fast-and-slow` | over 3.5 | 1.68 and 1.77, 4.14 reads | before progress was heard in every letter |
| `beside-held-jobs` | 117 s | 12.7 s | 91 s at a load of 1,000 |
| `after-most-leave` | 94 s | 1.0 s | |
| `two-thousand-jobs` | 100 s on a busy host | 110 s, and 249 ms a job | The model takes 29 s. Each job has about 650 lots, for combines of one group, and those are half of the model's CPU |
| `real-work` | 2.2 floors, 477 µs a grant | **1.22**, 4.12 reads, 276 µs | It fails, since 44 of its 120 small jobs took over 90 s: 85 at the median, and 150 at most. In a quarter of it, the model gives 52 and 94 |

Before progress was heard in every letter, and while a delay excused everything, `real-work` took 1.73 floors. The policy is a fifth of its ledgers' CPU.
The slowest small jobs that were looked at had met an election, after which a dead machine has 25 s afresh, or had a last combine waiting for a core on a slow machine.
`real-fleet` gains nothing in the model: a fifth of it takes 1.16 to 1.21 floors, where it took 1.15 to 1.19.

## What it costs
- **Reads.** `fast-and-slow`'s large job reads 4.13 times a group. A job of a few thousand groups in such a fleet reads 4.3 to 5.0 times, since it is dealt before anything is timed.
- **A quick owner gets more of the last copies.** One that is truly fifty times as fast, and stands idle, got 0.69% of chosen copies, where the bound is 1% and an even share 0.05%.
  One that only claims it got 0.03%, and 0.07% when it claimed nothing.
- **The audit** no longer counts as passed over the holders of tickets whom a list leaves out, if the list keeps the bound. It cannot check who was quickest.
- **Size.** The aim was a policy no larger than before, and it is missed: 4,289 lines became about 5,100. The rules that went were short. Those for outages, missing keys and few owners,
  which are most of the watch, decide when an attempt is lost and not when it is copied, so the estimate replaces none of them.

## What a review found
Each row is a test in `liars_test.go` or `copies_test.go`, in simulated time. Tasks took about 25 s, and a *stall* outlasted the test's 10 or 20 minutes.

| fault | with it | now |
|---|---|---|
| An attempt's size was its own word where the other reader had no record, as in any small job. Yet that reader's vote kept it from counting as abandoned | a stall | 157 s |
| The other reader claimed to be instant, so the task seemed too large to copy | a stall | 516 s |
| A machine hung up after each letter, and had its time for a restart afresh | a stall | 169 s |
| A job's first pace was unbounded, and all later ones were held against it | a stall | 203 s |
| The share for slow machines could not cover the stallers, so none was copied | a stall | 257 s |
| A claimed pace moved the ceiling on keeping a task. The last release had that too | a stall | 590 s |
| "Half of the spare reads" was half of what was left, again and again | 289 of 320 | 144 |
| An overload was no excuse for a job's last long tasks, nor between 13 and 25 s of silence | 22 copies, for 200 groups | 3 |
| Lots named owners who lacked the data, with 100 holders among 3,100. The audit counts each as passed over | 48 s | 17 s |

In one run each, the model's `fast-and-slow` went from 1.46 floors to 1.50, and `short-sessions` from 1.55 to 1.59, which is within what runs differ by.
`real-work` was not run again. Its small jobs may now wait longer for a closed laptop while placers tell of delay.

**Copies still make a rise of the limit a little likelier.** Sixty jobs had a tenth to a fifth of their reads to spare, on machines that differed 80-fold and left every 12 minutes.
The limit rose in 37, against 29 with the last release, and 3 were held for a time, against 7. All ended, at 4.83 reads a group against 4.71.

[Later changes](last-groups.md) mend most of that, and a hold that did not last.

## What failed
- **A pace against the job's mean time.** The first results are the fast machines', so the mean grew fourfold during a job, and a machine that was never timed passed for a fast one.
  A job now has a size, its times over its machines' paces, and a stranger has the fleet's median.
- **Refusing slow machines by how long the cards will last.** That makes them last longer: the time left stood at 55 s for minutes, with most fast owners idle for want of allowance.
  Lowering the bar by twice the slip was too slow for that fleet, and too quick for `real-fleet`. It now grows with the square of the slip, in the exponent.
- **Copying whatever a copy would beat.** The share went to the first attempts that the watch met, and the longest were left. Copying before the job is timed did the same.
- **Preferring idle machines for copies.** The idle ones are those that were refused as slow.
- **Counting a machine that holds a copy as doubtful.** A fast machine has one core, so a third of the copies went to slow ones.
- **Hearing progress only under a new number.** The letter that says a machine is still there has none. The model could not show that, and a whole run of `real-work` was spent on finding it.
- **One placer's word of delay excusing everything.** On a busy host that word never lapsed, and small jobs waited two minutes for laptops that had closed. It now explains eight times the delay.
- **Counting the work in hand in how long a job lasts**, and **keeping a small job's cards from the slower half of the fleet**, gained nothing, and were taken out.
- **Holding less ahead near the end** gave a fifth of `real-fleet` 1.145 floors, but over three times the steady rate of requests.
