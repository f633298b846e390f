# An object that the store unpacked was cut short

**Found by** a model that tested frames, Parquet and buckets. 2,000 rows gave 264, with exit code 0.

**Cause.** `Input.Copy` took the first bytes of any answer.

**Fix.** An answer must be the very range that was asked for, of an object with the listed size and ETag. Requests accept gzip, so that such a store sends what it stores.

**Test.** `TestOnlyTheBytesThatWereListedAreTaken`. It was tried only on mocks.
