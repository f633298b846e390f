# `delete` succeeded and removed nothing if a listing failed inside a 200

**Found** by a model that tested the blob store through a proxy.

**Cause.** The failed listing passed for an empty one, and nothing looked again after a deletion.

**Fix.** One transport under every request (`blob/evidence.go`) turns a 200 with an `Error`, with no ETag, or with the wrong root element into a 500. A deletion also looks again until it finds nothing, and fails if it meets what it has removed.

**Test.** `TestACallThatSucceedsHasHadItsEffectWhicheverRequestIsSpoilt`, for `Delete` and `DeletePrefix`.
