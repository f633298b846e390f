# A partly filled family column was believed

**Found by** a model that tested frames, Parquet and buckets. 40 of 50 messages were parted from attachments that another column listed.

**Cause.** No other column was looked at once the family column tied any rows.

**Fix.** Each ID in a column that is named for attachments, children or parents must be of its row's family. Under a function with `each` the job only records the doubt, for a rerun.

**Test.** `TestAFamilyColumnMustAgreeWithListsOfAttachments`.

**Cost.** 16 bytes for each name in such a column. **A wrong guess.** Every heading with "parent" was taken at first, which refused `ThreadParentID`.
