# A Hudi table was read with its deleted rows

**Found by** a model that tested frames, Parquet and buckets. 10 of 10 deleted rows were labelled.

**Cause.** Hudi's log has a hidden name, so the parts seemed to be alone.

**Fix.** A skipped name that starts with `.hoodie` counts as another file beside the parts, on disk and in a bucket.

**Test.** `TestAHudiTableIsRefused`.
