# A held job's result that fitted no disk passed every lead round

- **Found by:** a model that tested the ledgers, with three small disks and a merge. It was new in `b78ce077`.
- **Showed:** 160 changes of leader in 90 s.
- **Cause:** A ledger forgot its disk's failure once the job was not dealing. A held job is not, but machines still send its results.
- **Fix:** The job must have ended.
- **Test:** `TestADiskIsNotNamedForAResultThatNoJobWants`, which now also has a job that is held, dropped, or on another ledger.
