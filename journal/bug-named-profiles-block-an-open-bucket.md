# Named profiles blocked a bucket that needs no credentials

**Found by** a model that tested frames, Parquet and buckets. With no default profile, no request was made.

**Cause.** The S3 library has its own reader of Amazon's files, which differs from Amazon's.

**Fix.** Amazon's SDK loads the profile and runs its command. Its chain of sources is not used, since that ends at the instance's metadata address.

**Test.** `TestProfilesAreReadAsAmazonsToolsReadThem`.
