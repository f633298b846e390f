# An early backup of a job's folder never gave the results

**Found by** a model that tested copies of a job's folder. A copy made when `submit` asked for one lacked IDs, and the advised `submit` exited with 0 and wrote none.

**Cause.** The command and `Submit` went by "settled" and by the cluster having all groups, and never looked at the folder.

**Fix.** `submit` checks what the folder holds, rebuilds the job's groups from its own list, and puts back whatever is missing or damaged. It advises a backup again once the upload is whole.

**Test.** `TestSubmitPutsBackWhateverAJobsFolderLacks`, `TestSubmitMakesAnEarlyCopyOfTheFolderWhole`.

**Cost.** A repeated `submit` reads the job's folder.
