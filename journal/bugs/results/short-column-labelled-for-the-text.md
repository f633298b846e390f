# The word "Email" was labelled in place of each text

**Found by** a model that tested input files. 

**Cause.** Only columns with one of nine names could be rivals.

**Fix.** Any column of prose is one, in each joined export, unless it is named as a subject or the like, or is the HTML beside a real text. Scripts with no spaces count as prose.

**Test.** `TestOnlyTheTextIsLabelled`.
