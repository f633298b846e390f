# Elections put off the loss of an attempt

- **Found by:** a model that tested the core, by reading. It was shown on the policy's simulated fleet.
- **Showed:** Four of 12 machines died with work in hand. With an election every 100 s the job stood still, as running, until the elections stopped.
- **Cause:** A shard's leader keeps in memory when it last heard each machine, so each new one waits 120 s again. Copies come sooner, but only from spare reads.
- **Open.** No fix was built. The directory's word that an owner is away would serve, but a new leader cannot tell whether an outage has just ended, and would raise the limit for machines that are on their way back.
  Leaving each machine's silence in the job's note is the likelier way. An error in either costs the margin for good, where this costs time while the fault lasts.
- **Test:** `TestKnownElectionsPutOffTheLossOfAnAttempt`, expected to fail.
- **Mended in part:** If the directory says that the owner is unreachable, a new leader waits 25 s. `TestElectionsDoNotPutOffTheLossOfAnUnreachableOwnersAttempts` shows it.
- **Open:** A dead machine whose owner has another online. The directory tells shards nothing of single machines' silence.

## Fixed

A leader leaves in the job's note the clocks of up to 128 attempts that it inherited: silence, time kept and time said to wait. So a job with no election writes nothing more.
Two other things started afresh too: the 120 idle seconds before a hold, and the wait for dead machines' attempts at tasks that were settled already. A leader still needs 25 s in office to lose an attempt.
The tests are in `internal/policy/inherited_test.go`.

## What that left

A model that reviewed those tests found that they resumed a job which was held. Without that, the case of the old expected failure does not end: reachable owners, and an election every 100 s.
The attempts are lost in time, and the job says why it is held, but it needs a `resume` that it does not need without elections. That was [`dead-machines-hold-a-tight-job`](../scheduler/dead-machines-hold-a-tight-job.md).
The other cases now have the old workload again, and no `resume`.
