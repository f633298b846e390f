# An upload's last rerun could not be deleted alone from a full store

- **Found by:** a model that fixed [the deletion of all runs](full-store-refuses-delete-of-rerun-documents.md). Another wrote a trigger.
- **Showed:** `delete` exited with 5 and named the store's answer, and the rerun's archive stayed.
- **Cause:** the run's charges must be saved before its archive goes, or its readers would get a new budget. That was left until the deletion.
- **Fix:** a rerun's charges are saved with its archive, before the directory records that.
- **Test:** `TestDocumentsThatWereRerunCanBeDeletedFromAFullStore`.
- **Cost:** one more blob for the last rerun, of a few bytes for each reader of each group. A rerun that an earlier release archived still needs that room.
