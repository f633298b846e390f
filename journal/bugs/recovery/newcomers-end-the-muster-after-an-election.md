# Newcomers ended a muster after an election

- **Found by** a model that tried to break the fixes.
- **Showed:** An owner had up to 125 groups under a cap of 100.
- **Cause:** Only the directory's leader remembered the version of the start, until the minute was over.
- **Fix:** The start is logged at the first poll, and before any machine enrolls. It stands until a muster ends. A doubt that is raised again keeps only its first witnesses.
- **Test:** `TestNoTimeOrNewcomerFreesAnUploadThatALostHistoryMayHaveRun`, which now restarts the ledgers within the minute.
- **Cost:** If the first witnesses never return and a second muster also runs out, jobs from between the two need `cluster vouch`.
