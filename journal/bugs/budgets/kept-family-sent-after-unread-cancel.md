# A kept family was sent once its job had ended unread

**Found by** a model that tested the fix for kept families. The next batch sent a family of 70 that the cancelled job had kept from volunteers.

**Cause.** A released job's whole list was left out of the comparison.

**Fix.** What such a job kept is kept again, from any profile, unless `--large-families` says to split or accept it, or the budget is fresh.

**Test.** `TestAFamilyThatWasKeptStaysKeptAfterItsJobEndsUnread`.

**Cost.** Profiles also fetch the lists of released jobs.
