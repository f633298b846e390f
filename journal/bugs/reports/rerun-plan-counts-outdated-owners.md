# A rerun's plan counted owners whose workers are outdated

- **Found by:** a model that read the code.
- **Showed:** `rerun --dry-run` counted owners whom `plan` leaves out, since all their workers are turned away.
- **Cause:** Only `plan` asked who they are.
- **Fix:** Both do.
- **Test:** `TestARerunIsPlannedWithoutOwnersWhoseWorkersAreOutdated`.
