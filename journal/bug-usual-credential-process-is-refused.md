# A usual `credential_process` was refused

**Found by** a model that tested frames, Parquet and buckets. One with no argument, or with quotes, failed.

**Cause.** The S3 library has its own reader of Amazon's files, which differs from Amazon's.

**Fix.** Amazon's SDK loads the profile and runs its command. Its chain of sources is not used, since that ends at the instance's metadata address.

**Test.** `TestProfilesAreReadAsAmazonsToolsReadThem`.
