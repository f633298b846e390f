# Five rules in place of benching

*Partly replaced by [policy-rules.md](policy-rules.md) and [copies.md](copies.md).*

## The problem
The release guessed from timings which machines were dead, slow or lying, and each guess needed a rule to excuse it. Under default settings an outage of two
minutes lifted the limit to the full cap for good, healthy long tasks were given up, ten quick machines held a sound job for good, and four owners could not finish one.

## The choice
[The manual](../docs/scheduling.md) has the rules. Three changes of principle did most of the work:

- Machines say what they hold, so *lost* needs no estimate of how long a task takes. Estimates decide only what is *late*, and being wrong about that costs a read.
- Retries and combines go by lot. Most of the old rules were there because a quick liar, being idle, was first in line for every retry.
- A score is compared with the best quarter of the fleet. That replaces every rule that told a broken function from broken machines.

## Against the release's scheduler
Each drill ran once on a machine of eight cores, which also ran its fleet. The release was given the new drill fields and nothing else.

| drill | five rules | release |
|---|---|---|
| `churn`, s | 33.4, 34.4, 34.8; up to 40.7 in earlier builds | 67 on 32 cores |
| `heavy-churn`, s | 39.8 | 59.6 |
| `flaky-giant`, s and µs a grant | 52.5 and 557, where a sound giant costs 492 | 67 and 1,118 |
| `quick-liars`, s and reads a group | 29.9 and 4.24 | 27.4 and 5.13 |
| `idle-liars`, the same | 80.7 and 8.5 | 70.5 and 14.5 |
| `idle-failers`, s | 57.3 | 51.3 |
| `everyone-slips`, s | 20.7 | 10.9 |
| `heavy-tail`, s | 38.3 | 37.2 |
| `pause-storm`, s | 135.7 | 133.5 |
| `owners-arrive`, s | 17.0 | 16.9 |
| `merge`, s | 15.7 | 10.6 |
| `fleet-away`, `rare-long-tasks`, `slow-tasks-fast-few`, `four-owners` | pass | fail |

The lot trades time for exposure: against liars a job takes about a tenth longer, and shows its documents to a sixth to two fifths fewer readers.
A retry waits for its winner to be called, where it went to whoever was asking. That is also why `everyone-slips`, which is little but retries, takes twice as long.

## What failed
- **A plain lot.** It gave a job's last retries to slow machines: 1.207 times the floor on the model of `real-fleet`, against 1.156. Admitting only the quickest tenth starved when those were busy.
  The best of 16 drawn at random needs no threshold, and the best of 48 was no better (1.173).
- **Timing every result.** A lie takes no time, so liars became the quickest machines and won the lots. Only confirmed results are timed.
- **Retrying 32 tasks at a time while fresh cards wait.** A failed group whose other card was still in the fresh deck held a place and waited for that card, which waited for the place. It now takes no place until its fresh cards are drawn.
- **Letting the limit fall to what the job still needs.** In `churn` the job then always had just too little. It never falls below the limit that was planned.
- **Judging lateness without the links' delay.** With saturated servers every attempt was late, and copies added to the load: 5.06 reads a group. The policy now follows how long results spend on anything but work.
- **Charging a new job for the time since it last drew.** Before its first result that was its only guess at a task's length, so a job that was passed over looked dearer and was passed over again.
- **One enrollment standing for a merged owner.** If its machines had gone, the owner's others got no lot for two minutes.
- **Parking a task that every owner with room had failed.** The job blamed the function, when the other 26 of 30 owners were full and had never tried it. The simulator found it. The hold now says how many owners are missing.
- **Giving a group to another reader when its owner did not answer a call.** Among four owners a third reader leaves one to combine it, and `four-owners` was held for good in about one run of six. The owner is now asked again for as long as it is about. That left 2 runs held in 560, eight at a time on eight cores, **whose cause is not known**. One more owner ends such a hold.
- **Deciding at each survey whether a job is stalled**, from a sample of its cards. One card that an owner could take, but that no draw from a large deck found, made the answer flicker, and the hour after which the limit rises never passed. Only a grant now ends a stall.

The policy is about 2,600 lines, which is not much less than what it replaced. But it can be changed without a migration, and no promise but progress rests on it.
