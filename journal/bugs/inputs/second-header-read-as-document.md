# A second header was read as a document

**Found by** a model that tested input files. 

**Cause.** Any row with a digit where the ID stands was a document, and so was any with a long cell.

**Fix.** A row that names an ID and a content is a header, unless it has the same width and its ID goes on from the one above. A row of names that Capline does not know is refused. So are three or more rows above the first header that are as wide as it: they were dropped as titles.

**Test.** `TestARowThatContradictsTheHeaderIsRefusedByLine`.
