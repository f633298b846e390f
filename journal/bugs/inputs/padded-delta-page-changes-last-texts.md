# Padding after a page of differences changed its last texts

**Found by** a model that tested frames, Parquet and buckets. The last 4 of 20 texts reached the function changed.

**Cause.** parquet-go 0.32.1 found a page's last values by counting back from its end.

**Fix.** parquet-go 0.34.3. `go.mod` still keeps the zstd that packs groups and the models' module at its version.

**Test.** `TestPaddingAfterAPagesValuesChangesNothing`, which can show it only with AVX2.
