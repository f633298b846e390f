# An owner's number was given twice after a write failed inside a 200

**Found** by a model that tested the blob store through a proxy.

**Cause.** The swap that sets numbers aside succeeded with an empty ETag.

**Fix.** That of [the mark](../recovery/mark-failed-in-200-lets-rollback-pass-cap.md).

**Test.** `TestACallThatSucceedsHasHadItsEffectWhicheverRequestIsSpoilt`, for `Swap`.
