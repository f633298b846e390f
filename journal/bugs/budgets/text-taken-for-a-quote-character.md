# A text that started with a caret changed the file's quote

**Found by** a model that tested input files. 

**Cause.** One opening character was proof.

**Fix.** Another quote than the usual one must divide the rows better, or as well and stand in most of them.

**Test.** `TestARowThatContradictsTheHeaderIsRefusedByLine`.
