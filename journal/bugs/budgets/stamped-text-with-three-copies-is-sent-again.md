# A stamped text with three copies was sent again

**Found by** a model that tested the fixes for second budgets.

**How it showed.** Three custodians had each mail. With new IDs and stamps, the rows were sent again.

**Cause.** The first search under any ID took a text that is in three different rows for boilerplate.

**Fix.** That now takes over 32 rows, or a quarter of the input, and the text must be the lesser part of most of them.

**Test.** `TestAMailInSeveralRowsIsKnownAndAFormLetterIsNot`.

**Cost.** A disclaimer that was once a document makes rows known if few have it, or if it is most of them.
