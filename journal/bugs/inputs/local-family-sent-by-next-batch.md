# The next batch sent a family that had been kept local

**Found by** a model that tested batches. `--only-new` took a family that `--large-families local` had kept for new, and four owners were given it.

**Cause.** A list had only the documents that were sent.

**Fix.** A list has a second section for those that were kept. For a job of an earlier release they are taken from its folder, by ID, if the input shares a document with it.

**Test.** `TestBatchesOfAGrowingExportGiveEachDocumentOneRow`, `TestDocumentsThatWereKeptAreOnTheList`.

**Cost.** What an earlier release kept is known only to profiles that have the job's folder.
