# A moment of throttling ended the reading of a bucket

**Found by** a model that tested frames, Parquet and buckets. The command gave up after 0.3 s, with exit code 2.

**Cause.** The S3 library tries three times and leaves the rest to callers, and this caller did nothing.

**Fix.** Each listing and range is tried again, with growing pauses, for `--patience`. A fault that lasts gives exit code 5.

**Test.** `TestABucketsPassingFaultIsWaitedOut`.
