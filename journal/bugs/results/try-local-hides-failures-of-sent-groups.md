# `try --large-families local` passed documents that the job then failed

**Found by** a model that tried to break [the fix for mid-sized families](finish-cannot-label-a-mid-sized-family.md). `try` labelled a family of 800. Under a cap of 100% `submit` sent it, and 451 records found no room in the result.

**Cause.** `try` has no cap, so it runs every family as a kept one.

**Still open,** as `try-local-labels-what-a-sent-family-fails`. `try` now says how many documents would fail if they were sent. Undoing the earlier fix would fail the documents of families that are kept, for which `try` is what `--only-new` advises.
No one set of rows is right for both, since the cap alone decides which families are kept. A fix needs `try` to take the cap, and all else that `submit` arranges by.

**Test.** `TestAKeptFamilyHasEveryRowThoughNoResultHoldsThem`.

**Not chosen.** Having `submit` keep every family whose declared records might not fit. It would run here, and bar from later batches, many that fit since their lines repeat.
