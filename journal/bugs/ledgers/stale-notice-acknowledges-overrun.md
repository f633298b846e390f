# An answer to a hold for owners acknowledged a later overrun

**Found by** two models that tested holds and merges. `resume --notice 1`, meant for a hold for owners, acknowledged an overrun that had the same number.

**Cause.** A hold of the policy's was worked out afresh for each status, and counted only once it was answered. One that ended otherwise left its number to the next.

**Fix.** Each hold is a record in the job's note, and takes the next number when it begins. A status waits until that is in the log. The record names the count of findings at which it began,
so a hold that outlasts an overrun gets a new number too. The note keeps its old field for the count, so notices carry on over an upgrade.
An upgraded job skips a number if its first news is a finding, since the last release may have shown a hold that it never recorded.

**Cost.** One small command when a hold begins and one when it ends. A hold for owners that lifts and comes again has a new notice.

**Tests.** `TestAnAnswerToAHoldForOwnersAcknowledgesNoLaterOverrun`, and the seeded `TestNoNoticeNamesTwoHolds`.
