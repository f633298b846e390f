# A rehearsal ended the real cluster

- **Found by** a model that tested the operator's tools.
- **Showed:** With the moved store as `--blobs`, it put tombstones on the real marks.
- **Cause:** Only the two locations' names were compared.
- **Fix:** `restore` refuses a `--blobs` that holds anything, or that it cannot list.
- **Test:** `TestARehearsalRefusesAStoreThatHoldsAnything`.
