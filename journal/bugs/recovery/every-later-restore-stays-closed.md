# After one lost piece of the register, every later restore stayed closed

**Found by** a model that tested restores. 

**Cause.** A restore demanded that every earlier incarnation be free of gaps, also those that a later one had waived.

**Fix.** Only the latest life must be whole, since it began with all that the others held. Gaps and damage in theirs are passed over.

**Test.** `TestOnlyTheLatestLifeMustBeWhole`.
