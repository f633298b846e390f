# A secret key was cut at a `#`

**Found by** a model that tested frames, Parquet and buckets. The store said that the signature did not match.

**Cause.** The S3 library has its own reader of Amazon's files, which differs from Amazon's.

**Fix.** Capline reads the profile with the INI library, and Amazon's SDK runs its command. The SDK's own loader was tried first: see `bug-sound-aws-config-blocks-every-bucket.md`.

**Test.** `TestAKeyInAFileIsReadWhole`, for customers and servers. `TestAProfilesEndpointForS3IsUsed` covers a profile's `services` endpoint, which was ignored.
