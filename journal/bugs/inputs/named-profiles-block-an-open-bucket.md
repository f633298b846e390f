# Named profiles blocked a bucket that needs no credentials

**Found by** a model that tested frames, Parquet and buckets. With no default profile, no request was made.

**Cause.** The S3 library has its own reader of Amazon's files, which differs from Amazon's.

**Fix.** Capline reads the profile with the INI library, and Amazon's SDK runs its command. The SDK's own loader was tried first: see `bug-sound-aws-config-blocks-every-bucket.md`.

**Test.** `TestProfilesAreReadAsAmazonsToolsReadThem`.
