# A job's tables by owner follow its readers, and are reserved

*This still holds.*

**Problem.** A job had three arrays by owner's number: the kernel's accounts, the policy's allowances and the second count. It reserved 1 MiB for itself,
whatever the fleet. With 550,000 owners and 490 jobs, three ledgers passed their 2 GiB together, and under a cgroup they would die again on replay.

| option | a job of 2,000 groups among 550,000 owners | why, or why not |
|---|---|---|
| keep the arrays, and reserve them | 4.8 MB, measured without the second count | 3,000 small jobs would take over 14 GB |
| a map alone | not built | a large job's charge would hash on the hot path, and a status would sort every owner |
| reserve for the most owners there can be, 16 million | 250 MB for a large job, by the formula | more than doubles a large job's reservation in every cluster |
| **a map that becomes an array once it has one number in 16** | 0.41 MB, measured the same way | chosen: `base/sparse` |

The order records how many owners there were at admission, and the reservation has the lesser of what the job's grants and those owners can take.
Owners who come later count as overgrowth, as retries do. So do those of a job that an earlier release admitted. Under about 34,000 owners nothing changes.

**Cost.** `BenchmarkAttempts`, in turn on a very busy host: 1,909, 2,381 and 2,174 ns before, and 2,062, 2,324 and 2,208 after, which shows no difference at that noise.
A survey of all owners now misses a map where it read an array. That was not timed, and those surveys should go anyway.

**Left.** Snapshots and archives stored a byte for each owner's number until [later](cost-of-a-small-job.md). The drums keep a bit for each, which is reserved.

**A wrong turn.** The first test weighed 48 MB for eight jobs after the fix. That was the shard's own tables by owner, which grow at the first call of a high number.
