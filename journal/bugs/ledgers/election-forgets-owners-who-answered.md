# An election forgot the owners who had answered

**Found by** a model, on real processes. Twelve owners answered in three shifts, and the job still waited for six.

**Cause.** The directory kept only the least count of any shard. Who had answered was in each leader's memory, so the count began again after an election. Those who answered in the muster's minute and left were not counted at all.

**Fix.** The directory keeps, for each shard, an enrollment of each owner that it has heard, up to the 256 that can be needed. The muster's answers are handed on.
One set of those whom all shards have heard would be smaller, but it would never count two owners who were each heard by half of the shards.

**Test.** `TestOwnersWhoHaveAnsweredCountAfterTheyAndTheLeadersHaveGone`.
