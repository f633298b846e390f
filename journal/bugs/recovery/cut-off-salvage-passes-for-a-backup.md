# A salvage that was killed as it ended could pass for a backup

- **Found by** a model that tested the operator's tools. It saw partial folders after kills, and read the rest from the code.
- **Cause:** A draft's files move into the folder in the order of their names. The label came first, and the logs' tails last. With no tails a restore takes the folder for a plain backup, and ends the running jobs.
- **Fix:** The label moves last, after a sync, and only if all else has. A partial folder is refused as no backup.
- **Test:** `TestABackupWhoseLastFileDidNotArriveDoesNotOpen`.
- **Cost:** One more sync. A folder that was cut off in that moment must still be removed before the command is repeated into it.
