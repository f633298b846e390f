# A newer backup brought back a void tag

- **Found by** a model that tested restores.
- **Showed:** An owner whose tag had been taken read 89 groups of a job that required it.
- **Cause:** `--register-lost`, or the proof of an old store, took only the tags that its own backup had. Nothing outranked those of a newer one.
- **Fix:** The register keeps the life before which all tags are void, and each restore applies that again.
- **Test:** `TestANewerBackupBringsBackNoVoidTag`.
