# A deleted job's large result leaves every ledger ailing

- **Found by** a model that tested ledgers.
- **Showed:** One ledger led all seven groups, and kept them while the store refused its writes. A later job had 0 of 8 results after 100 s.
- **Steps:** Leave each ledger 99 MiB. Run a job with a result of 32 MiB, cancel it and delete it. Then refuse the leader's writes under another job.
- **Cause, by reading:** Since `cbe390c8`, `Depot.Run` clears a disk's failure only when the disk would take that length, whether or not a job wants it. A failing store has the same handicap, and an heir needs a lower one.
- **Open.** It was found too late for a fix to be tried.
- **Test:** `TestADiskIsNotNamedForAResultThatNoJobWants`, which is expected to fail.
