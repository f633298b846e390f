# After `--register-lost` an owner kept a tag that was taken

- **Found by** a model that tested restores.
- **Showed:** The owner got up to 225 of 300 documents that required the tag.
- **Cause:** The restore believed the backup's tags.
- **Fix:** Such a restore takes every tag, and says so. Proof of an old store does the same.
- **Test:** `TestTagsAndListsAreNotTrustedWhereTheirRecordIsLost`.
- **Cost:** The operator gives all tags again.
