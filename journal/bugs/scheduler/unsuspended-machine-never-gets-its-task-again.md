# A machine that had been suspended never got its task again

**Found by** a model that tested small fleets. The job hung with every worker idle.

**Cause.** A shard does not hear a barred machine's report, and keeps the task as held. The machine took the reply for an acknowledgement and forgot the task.
No shard deals a machine what it holds, so its bids were handed back, and it got no reply whose count would make it ask for the list.

**Fix.** A shard that recalls such a task answers the machine's bid, at most once in 10 s. The machine then asks for the list, and runs the task at no charge.

**Not chosen.** Having the machine ask when it is let back in. A suspension can be too short for any heartbeat to tell of it.

**Test.** `TestAMachineThatHasForgottenATaskIsToldThatItHoldsIt`.
