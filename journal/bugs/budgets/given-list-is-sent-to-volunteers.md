# The list of `capline given` was sent from a folder of JSON Lines

**Found by** a model that tested the clients. Two volunteers got the IDs.

**Cause.** Such a list was known only if its first ID named a file.

**Fix.** A list with jobs' IDs is known by those. One with only documents' IDs, beside shards, has the folder refused until it is moved or named.

**Test.** `TestWhatCouldBeResultsOrDocumentsIsNeitherSentNorDropped`.
