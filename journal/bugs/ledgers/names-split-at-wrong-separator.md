# One semicolon made every name a whole row

**Found by** a model that tested input files. 

**Cause.** The separator was the first of four that the first line held.

**Fix.** Each is tried on the whole table, and must divide every row alike. If two do and give other names, the file is refused, unless one is the tab. A column that is given by number may not hold a heading.

**Test.** `TestAListOfNamesIsReadAsItWasMeantOrRefused`.
