# Machines that reached only the directory raised a job's limit

- **Found by:** a model that read [the hour for owners who never work](k27-idle-owners-hold-job.md), and the other roads by the model that mended it. All were shown on the policy's simulated fleet, and not on real processes.
- **Showed:** No machine reached the shard, though the directory heard them all. If most had no room left, the limit rose from 42 to 67 after an hour. So it did for a job with data under a new leader, to which all seemed to be fetching.
  If they had work in hand, it rose after two and a half minutes, for the retries.
- **Cause:** An outage was judged by the directory's word, but for the owners who could help. Only those were called.
- **Fix:** One rule, `areMostUnheard`, stops the hour, a rise for lost work, and the retrying of work that a tight job cannot afford to lose. A job that waits on it calls the roll, of all owners, and goes round any fleet in 30 s.
- **Two leads were bugs too.** After one `resume` a job never again waited out an outage, and so raised its limit; now a resume ends only the waits that there are.
  And a machine that had dropped a task for one job's missing key was waited for by every job; now only that task is.
- **Cost:** A rise for waste waits for the roll, up to 30 s in a large fleet. A job that is held for owners has each owner's bid offered about twice a minute.
- **Tried and undone:** Counting every unheard owner as away, with no roll. Owners with no room are unheard in a sound fleet too, so jobs that need the hour were held for good.
- **Tests:** Those of `internal/policy/outage_test.go`. `TestTheHourRunsInALargeFleet` and `TestAResumeEndsTheWaitForSuspendedOwners` guard what worked before.
