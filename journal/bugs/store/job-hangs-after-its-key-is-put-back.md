# A job whose key was put back stood still, and its limit could rise

**Found by** a model that tested the [fix for a missing key](job-without-key-stops-other-jobs-of-its-shard.md). After 170 s without `keys/`, 17 of 21 workers stayed idle, and once the limit went from 100 to 110.

**Cause.** A ledger that lacks a key has machines drop the job's tasks. Their hands then [stayed full](../scheduler/unsuspended-machines-with-full-hands-get-no-work.md).
After two minutes the policy also blamed them for keeping those tasks, and gave the tasks to new readers, which spent reads for good.

**Fix.** A task that was dropped while its job had no key is no fault of its machine. The owner is waited for as after a suspension, if the job cannot spare the reads.

**What failed.** Giving up on such tasks after 25 s. A short gap then cost up to 100 reads in 1,600, where it had cost under ten.

**Test.** `TestNoLimitRisesForTasksThatWereDroppedWhileAJobsKeyWasMissing`.
