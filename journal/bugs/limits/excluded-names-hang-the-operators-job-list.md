# Excluded owners' names hung the operator's list of jobs

- **Found by:** a model that tested the stated limits.
- **How it showed:** With 330 jobs that each excluded 1,000 owners with long names, `jobs --operator` printed nothing and never ended.
- **Cause:** A page was cut by an estimate that counted only findings, so it passed 64 MiB, and was [asked for without end](large-overrun-locks-results-away.md).
- **Fix:** The estimate is gone. A page begins no more jobs once the encoded bytes of those that are done reach 2 MiB. Those in hand stay in it, and the reply is then [fetched in pages](../../replies.md). A page also goes on for as long as something moves, where it gave all its jobs 5 s and listed those that had only waited their turn as unreadable.
- **Cost:** Each status is encoded twice. With a shard down, a list waits 5 s for each 256 of that shard's jobs, or fewer if they are large, and no longer for each 1,000 of all jobs.
- **Test:** `TestAPageOfJobsEndsByItsEncodedBytes`, which replaces the test of the estimate and has its case too.
