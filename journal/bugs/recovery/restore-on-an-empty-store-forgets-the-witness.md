# A restore on an empty store went back to the first witness

- **Found by** a model that tested the operator's tools.
- **Showed:** The operator replaced the witness, took a backup, and lost disks and store. The restored cluster was whole on the witness that had been given up, and nothing said so.
- **Cause:** The [choice](../../witness-choice.md) is in no log. Only data folders and the store had it, and a restore copied the config's first.
- **Fix:** A backup has the choice, in `witness.sealed`. A restore gives the new configs the latest that it finds: in the backup or the copy of a store that it is given, or beside the config. With `--register-lost` it names that witness, since a change after the backup is lost with the rest.
- **Cost:** One more optional file in a backup.
- **Test:** `TestARestoreOnAnEmptyStoreKeepsTheWitnessThatWasChosenLast`.
