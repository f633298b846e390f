# One listing that failed inside a 200 made a restore drop an archived job

**Found** by a model that tested restores through a proxy: a finished job came back cancelled, with no labels.

**Cause.** The S3 library reads any XML as a listing, so an `Error` was an empty last page.

**Fix.** One transport under every request (`blob/evidence.go`) turns a 200 with an `Error`, with no ETag, or with the wrong root element into a 500.

**Test.** `TestACallThatSucceedsHasHadItsEffectWhicheverRequestIsSpoilt`, for `List`.
