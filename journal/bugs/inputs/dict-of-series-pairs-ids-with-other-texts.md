# A dict of pandas Series was paired by position

**Found by** a model that tested frames, Parquet and buckets. 81 of 100 IDs got another document's label.

**Cause.** Each Series lost its index on the way to Arrow.

**Fix.** Series whose indexes differ are refused. Aligning them would be as much of a guess, for someone who has reset one index.

**Test.** `test_series_with_other_indexes_are_refused`.
