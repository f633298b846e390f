# `verify` passed a backup that had lost its copies of recent archives

- **Found by** a model that tested the operator's tools.
- **Showed:** The `copy-` files were lost on the way to the backup's safe place. `verify` exited with 0, and `restore` said nothing. With the store lost too, a finished job could not be read.
- **Cause:** The label listed only the groups. Copies and placers were whichever files happened to be there.
- **Fix:** The label lists every file. `verify` fails if one is missing. `restore` goes on, since it may be the only backup, and says what is lacking.
- **Cost:** An optional field in the label. Earlier releases' backups have none, so they cannot be checked for this.
- **Test:** `TestABackupThatHasLostAnyFileIsNotCalledSoundAndStillRestores`.
