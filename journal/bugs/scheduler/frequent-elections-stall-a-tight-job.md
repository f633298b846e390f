# Frequent elections stall a tight job

- **Found by:** the model that [made a limit rise once](dead-machines-hold-a-tight-job.md).
- **Showed:** On the policy's simulated fleet four of 12 machines died. With an election every 20 to 48 s the job stayed at 59 groups of 100 for half an hour. It finished a minute after the last election.
- **Cause:** A new leader loses an attempt after 25 s at the soonest. It then waits 25 s more for news of an outage, whatever silence earlier leaders have counted.
- **Tried:** To count the second wait from when the inherited silence reached 120 s. With elections every 30 or 40 s the job then finished, but not with 20 s.
  With reachable owners and 52 s, a job that had finished now stuck at 92 groups, under a limit of 24. So it was not kept.
- **Fix:** The same, now that [dead machines' room](dead-machines-keep-the-last-room.md) holds no job. Silence that earlier leaders counted covers both waits, and a new leader waits only for machines to find it, and for its roll call.
  That takes 30 s in office. A leader that lasts less cannot tell a dead machine from one that has yet to find it.
- **Test:** `TestFrequentElectionsStallNoTightJob`, with elections every 30, 40, 52 and 80 s.
