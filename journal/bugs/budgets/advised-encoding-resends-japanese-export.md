# The advised `--encoding` gave an export in another legacy encoding a second budget

**Found by** a model that tried to break [the earlier fix](advised-encoding-resends-unchanged-mail.md). A Shift-JIS export that had grown was read under the advised `windows-1252`, and one owner read 110 of its 200 old rows at a cap of 50%. So was a Cyrillic one that was first read under that, and then saved as UTF-8.

**Cause.** A row's saved bytes were got by encoding its text again, which fails where the conversion lost some. And the encoding that a file really had was taken to be Windows-1252.

**Fix.** The file is read again under the job's encoding, which gives that job's texts for the same bytes in any encoding. A row that still looks new, under an ID that the job has, is compared as every legacy encoding would have saved it, or mended it.
One that this reading has garbled past telling counts as a copy, and so stays on the customer's machine, if another row shows that these are the job's documents.

**Wrong at first.** A model that tried to break this found that garbled rows alone made another matter known (`other-matter-refused-for-one-odd-byte`), and that a search of 256 texts took 3 s for each matter that is numbered alike (`each-earlier-matter-slows-submit`).

**Limits.** A file that was both misread and saved in another encoding is known under other IDs only by [a further sample](../inputs/misread-export-under-new-ids.md). Under its own, every encoding is tried for the first 4 to 256 texts, by their size, that are simply other ones, and for as many spread over the rest. Lists of earlier releases name no encoding, and keep their own search. Lost bytes are [read again](../inputs/edited-rows-use-up-the-search-for-a-charset.md), and [count against sending](piped-japanese-export-sent-again.md) where that fails.

**Cost.** Where a legacy encoding was named, a load file is read once more for each other one, and so are the rows that have a job's IDs with other texts.

**Test.** `TestARowIsKnownWhicheverEncodingItIsSavedInOrReadUnder`.

What is left falls under the known issue `misread-export-under-new-ids`.
