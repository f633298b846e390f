# The status said "whole" while a restored cluster was closed

- **Found by:** a model that tested restores.
- **Showed:** `cluster status --wait` exited with 0, and the next command with 5. `/readyz` was 200 too.
- **Cause:** Health had only the register's last error, which is empty until a step has failed.
- **Fix:** The directory's leader reports that it is closed, and a ledger whose replica of the directory is closed is not ready.
- **Test:** `TestARestoredClusterIsNotWholeUntilItOpens`.
