# A line break in a heading shifted every column

**Found by** a model that tested input files. 

**Cause.** The header was sought line by line, so its second half passed for it.

**Fix.** It is read as a row, of at most 1 MiB. A row may be wider than the header only if the one above is as wide.

**Test.** `TestARowThatContradictsTheHeaderIsRefusedByLine`.
