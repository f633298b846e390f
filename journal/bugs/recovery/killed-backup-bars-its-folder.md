# A killed backup barred its folder

- **Found by** a model that tested the operator's tools.
- **Showed:** A killed `backup` left `unfinished/`, and the same command was then refused, since the folder was not empty. So were `init` and `restore`.
- **Cause:** Nothing told a dead command's draft from a live one's, or from a user's folder of that name.
- **Fix:** A draft holds a lock file. A folder that has only such a draft counts as empty, and whoever gets the lock discards it.
- **Test:** `TestADraftGivesWayOnceItsWriterIsDead`, and `TestAUsersFolderIsNotTakenForADraft`.
- **Cost:** None. A folder is still refused if a kill fell among the last renames, since it then holds finished files.
