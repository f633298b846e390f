# A suspension of one of four owners left their job unable to finish

**Found by** a model that tested small fleets.

**Cause.** A suspended owner counted as gone, so its groups got a third reader, which left one owner for a combine that needs two.

**Fix.** It [counts as away](brief-suspension-lifts-limit.md), and so is waited for. A new leader also judges no attempt lost before it has heard who is there.

**Test.** `TestFourOwnersFinishThoughOneIsSuspendedForAMoment`.
