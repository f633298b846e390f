# A shard whose first row has a label and no text was left out

**Found by** a model that tested the clients. 100 of 200 rows were missing, with exit code 0.

**Cause.** Results were known by the keys of their first line, and Spark leaves out the keys of nulls.

**Fix.** The keys of every line count.

**Test.** `TestWhatCouldBeResultsOrDocumentsIsNeitherSentNorDropped`.

**Cost.** A file that starts like results is read to its end.
