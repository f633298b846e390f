# New members of a very large kept family were sent

**Found by** a model that tried to break the fix of [a kept family](../inputs/local-family-sent-by-next-batch.md). Volunteers were given 50 new documents of a family of 2,100.

**Cause.** That fix passed over a family that no group can hold, and its new rows then looked like a small family.

**Fix.** They stay on the customer's machine too, unless `--large-families` says `split` or `accept`.

**Test.** `TestNewMembersOfAFamilyThatNoGroupHoldsAreSentOnlyIfItMayBeSplit`.
