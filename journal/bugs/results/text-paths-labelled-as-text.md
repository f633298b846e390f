# Paths among texts were labelled as the texts

**Found by** a model that tested input files. 

**Cause.** One path among texts was refused only if its file was found.

**Fix.** It is refused by its form: the name of its own document, a text file, or the whole way to a file. Links are weighed in each joined export, and not only in the first 200 rows. A message that merely names a file is still text.

**Test.** `TestOnlyTheTextIsLabelled`.
