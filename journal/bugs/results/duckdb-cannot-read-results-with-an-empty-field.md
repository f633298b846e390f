# DuckDB could not open results in which a field is always empty

**Found by** a model that tested frames, Parquet and buckets. It could not read even the IDs.

**Cause.** parquet-go 0.32.1 wrote the physical type -1 for a column of nulls.

**Fix.** parquet-go 0.34.3.

**Test.** `TestAFieldThatIsAlwaysEmptyHasATypeThatParquetKnows`.
