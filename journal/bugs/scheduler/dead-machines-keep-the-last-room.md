# Dead machines' owners keep a tight job's last room

- **Found by:** the model that [made a limit rise once](dead-machines-hold-a-tight-job.md), by reasoning. A model that reviewed that fix ran it.
- **Showed:** On the policy's simulated fleet of 12, three machines died, and a fourth two minutes later. Two seeds of four were held, whether the owners stayed reachable or not. With five deaths all four were held, also when the deaths came together.
  The limit rose by itself after an hour, or at a `resume`, and the job finished.
  With four deaths at once and an election every 52 s, the limit rose to 26, ended at 23 under the next leader, and the job was held too.
- **Cause:** A limit is planned on all owners of the last day, so a rise gives room to the dead as well. The job finishes only if the tenth to spare happens to cover their part.
- **Wrong guess:** That it takes losses which are apart. One rise for four deaths leaves the living 208 reads for the 200 that they need. For five it leaves them 189.
- **Fix:** The hour is there for the margin, which a job above half the cap has not got. Such a job already waited only two minutes for owners who fetch its data. It now waits no longer when no reachable owner may take its work.
  An outage and a suspension still stop that clock, and a job at half the cap keeps its hour.
- **Test:** `TestOwnersOfDeadMachinesDoNotKeepATightJobsLastRoom`.
