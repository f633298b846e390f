# Each later merge cost a pass over an archived job, at every read

- **Found by:** a model that tested the system's limits, and again by one that tested its core (`many-merges-make-a-finished-job-unreadable`).
- **How it showed:** One owner was found to have 400 enrollments, one at a time. From then on `results` of a finished job of 600,000 groups exited with 5. So it did for 1.2 million groups after 9,000 merges in fours.
- **Cause:** An archive is never rewritten, so each load applies the merges that came after it. Each went through all attempts, and listed and sorted all that the merged owner had read.
- **Fix:** One pass puts the groups of each owner who will be merged in a bag (`sparse.Bags`). A merge pours the smaller bag into the larger. Only a group that an owner has read twice, and the combine over it, can be dependent, so only those are looked at. A finding's groups are sorted once, after the last merge. A running job does the same for all merges of a log entry. The two earliest formats of archives, a deleted rerun's handout and the audit's count for a forbidden reader had the same fault, and got the same mend.
- **Tests:** `TestManyMergesAtOnceFindWhatOneAtATimeFinds` keeps the old rule beside the new. It compares whole snapshots, at random moments of 90 hostile histories with reruns, slices, tags and restored orders of merges. `TestEarlierReleasesArchivesFindAfterManyMergesWhatThoseReleasesFound` has digests that were taken before the frozen code was changed. `TestAChainOfMergesCostsAboutWhatOneMergeOfAllItsOwnersDoes` counts allocated bytes.

These are for a job of 600,000 groups, in single runs on three cores of a busy host.

| | before | after |
|---|---|---|
| a load, with no merge (`BenchmarkLaterMerges`) | 0.14 s | 0.16 s |
| with 4,000 pairs | 5.4 s | 0.16 s |
| with a chain of 4,000, which makes half of the readers one forbidden reader | not run | 0.41 to 0.49 s |
| a running job's entry of one merge (`BenchmarkMergesInARunningJob`) | 1.5 ms | 1.6 ms |
| of a chain of 256, the most that the feed now puts in one | 946 ms | 30 ms |

On real servers, with the archive not yet loaded, `results` took 1.8 s after no merge. After a chain of 4,000 of its 6,000 readers it took 3.2 and 3.5 s, and `audit` 5.1 s in place of 2.2. Such a chain leaves nearly half of the results dependent, and each of those is in the transcript and the status. A second reading with no merge took 25 s, and its cause was not found.

- **Cost:** The bags take 4 bytes for each read by a merged owner, and up to twice that in bitmaps, while the merges are applied. The kernel stays within its 2,800 lines, since the reader of stored charges and a count of tickets, which are no part of its state, moved out.

| option | why not |
|---|---|
| an index of attempts by enrollment, and a recount from it at each merge | A chain recounts its whole owner each time |
| leave out merges that join no two readers | A later merge can join that owner to a reader or to an excluded one, and the transcript has every merge |
| write the archive again with its merges | Archives are confirmed, copied and backed up as blobs that never change |
| keep the index in running jobs | 4 bytes more for each attempt, on every replica, for a rare event |
| look only at the groups that the smaller part shares with the larger | It is the same unless one part depends on itself already, which a job that ended during an upgrade can. The transcript would then fork from one that was signed |

- **Left:** A merge still copies its owner's list of enrollments, and the job's list of findings. That is quadratic in a chain, with a small factor. A job in slices waits for a ruling after each merge, so it deals little while merges follow each other without a break.
