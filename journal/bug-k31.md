# K31: many retries outgrow a job's memory (open)

- **Found by:** the project's own records. A model then wrote a trigger.
- **Showed:** with two reports in three false, and a cap that leaves room for it, groups that reserve 1.6 MB take 3.3 in a snapshot.
- **Cause:** a reservation allows a quarter of a further reader for each group, and a task may have 14.
- **Test:** `TestManyRetriesStayWithinAJobsShareOfMemory`, which is expected to fail.
- **Why it is open:** reserving for 14 further readers would admit under a third of the jobs, and stopping a job at its reservation would hold it on an empty ledger.
  What is left is to count each job's excess at the directory, and to withhold those that are over only while their ledgers are full. That is not built.
