# A usual `credential_process` was refused

**Found by** a model that tested frames, Parquet and buckets. One with no argument, or with quotes, failed.

**Cause.** The S3 library has its own reader of Amazon's files, which differs from Amazon's.

**Fix.** Capline reads the profile with the INI library, and Amazon's SDK runs its command. The SDK's own loader was tried first: see `bug-sound-aws-config-blocks-every-bucket.md`.

**Test.** `TestProfilesAreReadAsAmazonsToolsReadThem`.
