# A parent of 0 made the whole input one family

**Found by** a model that tested input files.

**Cause.** 0 was not among the ways to say "none".

**Fix.** A parent of 0, -1 or the nil GUID is none unless a document has that ID. Where 0 may be a name, it is refused if it has three times the documents of any other family. So is a cell that says only "Parent" or "Attachment".

**Not chosen.** Adding 0 to the placeholders would split the first family of any export that counts from 0.

**Test.** `TestFamiliesAreWholeOrRefused`, `TestAFamilyOfZeroIsNotNamed`.
