# A program's prompt could quote a document that its job kept

**Found by** a model that tested the Go client.

**How it showed.** The job finished, so every owner with a task had the document.

**Cause.** Only the documents to be sent were checked, and imprinted.

**Fix.** The kept ones are too.

**Test.** `TestAProgramsParametersQuoteNothingThatItKeeps`.

**Cost.** They are read twice more.
