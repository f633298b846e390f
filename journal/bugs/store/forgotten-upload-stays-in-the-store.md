# An upload that `--register-lost` forgot could not be deleted

- **Found by** a model that tested restores.
- **Showed:** `delete` exited with 4, and the sealed documents stayed.
- **Cause:** Such a restore found forgotten jobs only by their archives.
- **Fix:** It also takes back, as cancelled, each upload that has a list and a spare manifest.
- **Test:** `TestAJobWithNoArchiveThatALostRegisterForgotCanBeDeleted`.
