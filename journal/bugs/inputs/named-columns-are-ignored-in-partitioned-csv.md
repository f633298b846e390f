# Each part of a partitioned CSV export was one document

**Found by** a model that tested the clients. 1,000 documents gave 2 rows.

**Cause.** A load file within a folder was looked for only under the usual headings.

**Fix.** The columns that flags name count too, and a file that is named as Spark's parts are is never one document. Both are refused.

**Test.** `TestThePartsOfATableAreNeverOneDocumentEach`.
