# Keys left under a mark that the store had failed inside a 200

**Found** by a model that tested the blob store through a proxy: after a rollback of all ledgers, an owner had 215 groups against a cap of 200.

**Cause.** A swap succeeded with an empty ETag. Setting owners' numbers aside had the same gap.

**Fix.** One transport under every request (`blob/evidence.go`) turns a 200 with an `Error`, with no ETag, or with the wrong root element into a 500.

**Test.** `TestACallThatSucceedsHasHadItsEffectWhicheverRequestIsSpoilt`, for `Swap`.
