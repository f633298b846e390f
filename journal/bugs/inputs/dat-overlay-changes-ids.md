# A DAT overlay read back with other IDs

**Found by** a model that tested input files. 

**Cause.** The quote `þ` and the mark `®` were written as they are, and the separator became a space.

**Fix.** A row with any of them is refused by its ID, with the advice to write TSV or CSV.

**Not chosen.** Doubling the quote suits a CSV parser, but DAT has no agreed escape.

**Test.** `TestARowThatWouldNotReadBackIsRefusedByItsID`.
