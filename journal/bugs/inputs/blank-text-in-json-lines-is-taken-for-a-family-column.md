# A blank text in JSON Lines was taken for a column of families

**Found by** a model that tested frames, Parquet and buckets. One form feed refused the file.

**Cause.** The cell was judged with its escapes.

**Fix.** `cellOf` decodes one that starts with an escape.

**Test.** `TestAMemberIsReadAsAKeyIs`.
