# A wait of over an hour raised the limit, and a false one stalled a job

- **Found by:** the model that [gave waits their hour](../scheduler/another-customers-long-tasks-lift-the-limit.md), as its two costs.
- **Cause:** One time decided both. A shard cannot tell a true wait from a false one, but it can tell whether doing without the attempt would raise the limit.
- **Fix:** After the hour the attempt is no fault, and a job that is short of reads waits for it as for a suspended owner, for up to a day.
  A job that waits only for one machine's unbegun tasks copies them after 120 s, one at a time, out of the room that it kept back and can no longer need.
- **Wrong guess:** That the usual room kept back would do for the second rule. In a small job with combines it is most of all that is left, so the rule goes by what the roomiest owners really have.
- **Cost:** Liars whom a job cannot do without hold it for a day, where they had an hour. It can be resumed after the hour.
- **Open:** `false-waits-stall-a-tight-job`. To copy the tasks of several machines would spend a job's budget whenever several lines are slow.
- **Tests:** `TestAQueueOfHoursRaisesNoLimit`, `TestOneMachineThatFalselySaysItWaitsHoldsUpNoJobThatCanDoWithoutIt`, `TestAJobThatCannotDoWithoutTasksThatNeverBeginIsHeldAndCanBeResumed`.
