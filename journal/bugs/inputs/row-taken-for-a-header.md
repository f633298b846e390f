# A document whose cells said "id" and "text" was taken for a header

**Found by** a model that tested input files. A chat's message in Indonesian, of type `text`, was lost with exit 0 as the last row. No release had this bug.

**Cause.** Such a row was a document only if its ID went on from the one above, which random IDs do not.

**Fix.** It is one too if its ID is a code, or if an earlier document had that cell in that column. If it is still in doubt and has prose for its text, it is refused.

**Test.** `TestARowThatContradictsTheHeaderIsRefusedByLine`.
