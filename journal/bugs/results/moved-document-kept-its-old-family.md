# A document that changed its family kept the old one

**Found by** a model that tested matters, in two ways. `results --with family` gave the family of the batch that had the row, though a later export had moved the document. And a batch that only gave a loose document a family's name got no job, so a later member of that family was labelled without it.

**Cause.** The column came from the folder of the row's job. Only a job puts a change on record.

**Fix.** The column comes from the last batch that said which family the document is in. A parent keeps its name if that batch merely lacked its children. A batch that moves a document, and would get no job, runs that one again on the customer's machine.

**Not mended.** Records have only digests of names. So if the batch that moved a document is deleted, the column has the earlier name again. `--since` does not give a row again for a new family alone.

**Test.** `TestAMatterGivesEachDocumentOneRowThatIsTrue`, in two of its stories.
