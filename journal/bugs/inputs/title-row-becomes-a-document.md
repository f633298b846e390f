# The title of a second sheet became a document

**Found by** a model that tested input files. 

**Cause.** Titles were known only above the first header.

**Fix.** A row is refused by line if it is empty and its ID is unlike all before, stands alone above a header, is a total, or is a rule of dashes. `--irregular-rows` takes it.

**Test.** `TestARowThatContradictsTheHeaderIsRefusedByLine`.
