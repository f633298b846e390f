# A slow listing delayed every write of a mark

**Found by** a model that tried to break the store's fixes, one of which caused it. A job took 34 s in place of 2.3.

**Cause.** A swap that may have left old versions looks for them, for half a second. After a failure the next swap looked again.

**Fix.** The search is put off for 1, 3, 7 and so on swaps, up to 4,096.

**Not chosen.** A search in the background starts from a version that a busy cell has deleted by the time that it is listed.

**Limit.** On such a store those few versions stay until its own rule expires them.

**Test.** `TestSwapsSeldomWaitForAListingThatKeepsFailing`.
