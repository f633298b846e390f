# A new leader sent held keys again before the operator had vouched

**Showed.** While the cluster waited for `capline cluster vouch`, a shard changed its leader, and 128 keys left. They were of tasks that machines held and owners had paid for, so no cap was passed.

**Cause.** A new leader took requests until its first word from the directory, unless its own log was unproven. But the directory takes that doubt over, and a later leader's log no longer shows it.

| option | why not, or why |
|---|---|
| leave out only the requests whose numbers are spent | it stops the keys. But it is a second rule beside the one for unproven logs, and a fresh number could still raise a machine's past the stamp that the muster is to judge |
| **take no turn until the directory has spoken** | one rule, which replaces that for unproven logs. Such a leader dealt nothing anyway |

**Cost.** Until that word, results wait at their machines, and the policy's clock stands still. Placers try again within 320 ms.
A drill of 340 machines whose leader is killed stalled for 0.36, 0.31 and 0.37 s before, and 0.31, 0.27 and 0.26 s after, in turn on three cores.

**Test.** `TestALaterLeaderOfAnUnprovenShardSendsNoKeyBeforeItHasHeardFromTheDirectory`, which also demands that the job ends soundly after the vouch.
