# Tags that were given again after a rollback vanished

- **Found by** a model that tested restores.
- **Showed:** The operator restored after a verdict and gave the tags again. The first machine to return made them void.
- **Cause:** Its watermark proved the loss that the restore had already paid for.
- **Fix:** That of [the machine that slept](sleeper-condemns-a-later-sound-restore.md): a verdict writes its life off.
- **Test:** `TestTagsThatAreGivenAgainAfterAVerdictStay`.
