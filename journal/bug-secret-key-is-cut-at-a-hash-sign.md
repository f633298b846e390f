# A secret key was cut at a `#`

**Found by** a model that tested frames, Parquet and buckets. The store said that the signature did not match.

**Cause.** The S3 library has its own reader of Amazon's files, which differs from Amazon's.

**Fix.** Amazon's SDK loads the profile and runs its command. Its chain of sources is not used, since that ends at the instance's metadata address.

**Test.** `TestAKeyInAFileIsReadWhole`, for customers and servers. `TestAProfilesEndpointForS3IsUsed` covers a profile's `services` endpoint, which was ignored.

**Cost.** A larger program. The SDK passes over a first profile that follows a byte-order mark, which the old reader took. Such a file is now refused by name.
