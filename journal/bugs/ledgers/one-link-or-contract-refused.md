# A message that was only a link, or a contract in XML, refused its whole input

**Found by** a model that tested input files. No release had this bug.

**Cause.** `www.example.com/terms.html` has the form of a path, and numbered clauses that of a list of documents.

**Fix.** A web address among texts is a text, unless there is such a file. A clause is a part of one document, as a paragraph is.

**Test.** `TestOnlyTheTextIsLabelled`.
