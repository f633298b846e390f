# A Parquet part whose footer counts no rows was dropped

**Found by** a model that tested frames, Parquet and buckets. Two parts of 10 rows gave 10.

**Cause.** A file was taken for empty by its own count, before that was compared with anything.

**Fix.** `checkFooter` compares the count with the row groups' as the file is opened.

**Test.** `TestAFooterMustExplainItsWholeFile`.
