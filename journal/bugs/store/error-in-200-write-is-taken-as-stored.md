# A write that the store failed inside a 200 was taken as stored

**Found** by a model that tested the blob store through a proxy: an acknowledged revocation was gone after a restore.

**Cause.** The S3 library looks for an error inside a 200 on three calls only, and nothing asked for an ETag.

**Fix.** One transport under every request (`blob/evidence.go`) turns a 200 with an `Error`, with no ETag, or with the wrong root element into a 500.

**Test.** `TestACallThatSucceedsHasHadItsEffectWhicheverRequestIsSpoilt`.

**Cost.** Listings are parsed twice. **A wrong guess:** that all stores use Amazon's root elements. SeaweedFS gives a bucket's region inside `CreateBucketConfiguration`.
