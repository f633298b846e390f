# A parent of 0000000 or "(none)" made the whole input one family

**Found by** a model that tried to break [the fix for 0](all-families-merged.md).

**Cause.** Only a closed list of spellings was doubted.

**Fix.** So is any parent with no number that is no document, and any family of zeros or of a word such as "undefined". It is refused if it has three times the documents of any other.

**Not chosen.** Doubting every absent parent would refuse an export that leaves out a large container.

**Test.** `TestFamiliesAreWholeOrRefused`.
