# A document that two batches had sent locked a matter's results

**Found by** a model that tested matters, in two ways. A scan came in two volumes under one name. Or a matter took in two uploads of the same documents, one with `--fresh-budget`. Each submit succeeded, and `results` then exited with 2 for good. The `--one-matter` that it advised did not help.

**Cause.** Of two rows for one unchanged text, `matter.Replaced` took neither for the later. That suits two jobs that are only read side by side.

**Fix.** Under a matter's name, or `--one-matter`, an ID has only its latest row. A program's job has no record, so its folder's IDs stand in for one. That replaces `MadeAnew`, which could not order two such jobs.

**Rejected.** Not sending the scan again: two batches that open at once, and the two uploads, would still collide.

**Cost.** `--with run` gives one row, not two, for such a document of a named matter.

**Test.** `TestAMatterGivesEachDocumentOneRowThatIsTrue`, in three of its stories.
