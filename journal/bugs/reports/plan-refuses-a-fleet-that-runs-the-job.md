# A plan left out every owner, for a job that they then finished

- **Found by:** a model that tried to break [the fix for plans](plan-counts-unfit-owners.md).
- **Showed:** Owners lent 520 MiB for a function of 512 MiB and groups of 5 MB. `plan` and `rerun --dry-run` exited with 6, and the job finished in seconds.
- **Cause:** A plan took what it could not know for the worst: that groups do not compress, and that an owner's machine which has not spoken is no larger than one which has.
- **Fix:** It leaves out only owners who are too small whatever those turn out to be. The rest count, and are reported as untried.
- **Cost:** A plan can call a fleet enough that lacks up to one group's size of memory. An owner with a small machine and a retired one is untried for a day after each election in the directory.
- **Test:** `TestAPlanLeavesOutOwnersWhoseMachinesLendTooLittle`.
