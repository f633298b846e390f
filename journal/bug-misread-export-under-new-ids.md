# A misread export is new in another encoding under new IDs

**Found by** the model that mended [exports in legacy encodings](bug-advised-encoding-resends-japanese-export.md). It is open.

**Cause.** A list has keyed digests of the texts as they were read. Where a file was both misread and saved in another encoding, those come back only by guessing its true one, which means trying every legacy encoding on a row. IDs say which rows to try. IDs that are not ASCII are garbled with the texts, and count as new.

**What was tried.** A search of 256 rows that have a job's IDs. It took 3 s for each earlier matter that is numbered alike (`each-earlier-matter-slows-submit`), and was cut to a sample, which is [spread over the rows](bug-edited-rows-use-up-the-search-for-a-charset.md).

**Why it stays.** Without IDs every submit would search for every job with an encoding, all of whose rows are then candidates. A sample would mend a whole export under new IDs, at that cost to each submit, and was not built.
No sample finds a few unchanged rows among edited ones. A digest that all readings share would have only a text's ASCII, and make any two Japanese texts equal.

**Tests.** `TestKnownAMisreadExportIsNewInAnotherEncodingUnderNewIDs` and `TestKnownARecodedRowIsNewAmongEditedOnes`, which are expected to fail.
