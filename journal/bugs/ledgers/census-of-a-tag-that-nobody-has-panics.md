# The census of a tag that nobody has panicked

- **Found by** a model that read the code.
- **Showed:** `Holders` dereferenced nil. That was shown on the directory alone, and not on a cluster.
- **Cause:** It relied on an earlier check of the tags, after which a tag's last holder can go.
- **Fix:** It yields nobody.
- **Test:** `TestAMergedOwnerHasOnlyTheTagsThatAllItsEnrollmentsDo`.
