# Another tag saved an old store's tag

- **Found by** a model that tried to break the fixes.
- **Showed:** An owner who got any tag between the restore and the first witness kept all its stale tags.
- **Cause:** The proof took only tags from before the restore, and an enrollment has one version for all of its tags.
- **Fix:** The proof takes every tag.
- **Test:** `TestTagsAndListsAreNotTrustedWhereTheirRecordIsLost`.
- **Cost:** Tags that were given again before the proof must be given once more.
- **Script:** Its submit now finds no owner with the tag. The port in `scripts/bugs/recovery` gives it to the two lawful owners once more.
