# An object that was filled during the copy was read as empty

**Found by** a model that tested frames, Parquet and buckets. 50 rows of 100 came back.

**Cause.** No request was made for an empty object, and a changed one was noticed only if the store obeyed `If-Match`.

**Fix.** Each empty object is looked at again after the copy, and each answer's ETag is compared.

**Test.** `TestOnlyTheBytesThatWereListedAreTaken`.

**Cost.** One request for each empty object.
