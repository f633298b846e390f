# A dry run said that nothing was read after a restore

- **Found by:** a model that tested restores.
- **How it showed:** Two owners had 490 of 600 groups, and "have read nothing of any job".
- **Cause:** It passed over lost jobs, and over those whose record showed no read.
- **Fix:** Each has a line that says "at least" and "unknown". No command gives the cap as a bound for an owner who was merged since.
- **Test:** `TestADryRunSaysWhichRecordsARestoreHasCutShort`.
