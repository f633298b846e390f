# Empty objects that mark folders became documents

**Found by** a model that tested frames, Parquet and buckets. Six documents gave eight rows.

**Cause.** Only a marker that ends in a slash was known.

**Fix.** An empty object is left out if others lie under its name.

**Test.** `TestOnlyTheBytesThatWereListedAreTaken`.
