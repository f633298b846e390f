# Another matter's empty documents counted as sent

**Found by** a model that tested the Go client and batches. Two matters with the same numbering shared only empty documents. The advised `--only-new` dropped their rows.

**Cause.** An empty document is known by its ID alone.

**Fix.** It counts as known only beside a text that the job has under the same ID, or if the input has all of the job's documents.

**Test.** `TestABlankDocumentIsKnownOnlyInItsOwnMatter`.
