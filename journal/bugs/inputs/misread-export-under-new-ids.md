# A misread export was new in another encoding under new IDs

**Found by** the model that mended [exports in legacy encodings](../budgets/advised-encoding-resends-japanese-export.md). A Cyrillic export was read under `windows-1252`, then renumbered and saved as UTF-8. All its texts got a second budget.

**Cause.** A list has keyed digests of the texts as they were read. Where a file was both misread and saved in another encoding, those come back only by guessing its true one, which means trying every legacy encoding on a row. Only rows that had a job's IDs were tried, and IDs that are not ASCII are garbled with the texts.

**Fix.** A sample of the rows that are not ASCII is recoded in every way, whatever their IDs. Its digests are kept for all jobs that were read under the same encoding, so each further job costs only a look-up. Every charset that gives one of a job's texts is then tried on all rows that are still new.

**Wrong guess.** That such a search must be paid for each earlier job, as a search of 256 rows once was (`each-earlier-matter-slows-submit`).

**Cost.** Only where the input or an earlier job has a legacy encoding: the input is read once more for each such encoding. Beside 20 earlier matters, submits of 20 to 30 MB took 0.4 to 1.4 s more CPU. A renumbered export of 20,000 rows was refused in 3.3 s of CPU, where sending it had taken 1.5.
A text that is by chance what another's bytes spell in some charset counts as its copy, which `--only-new` labels on the customer's machine.

**Left,** as `misread-export-under-new-ids`:

- The sample has up to 512 KiB or 2,048 rows. It misses a few old rows among many others, and takes no larger text. Trying every row takes about a second for each MB. A digest that all readings share would have only a text's ASCII, and make any two Japanese texts equal.
- A file that is misread both times, in two legacy encodings, needs each pair of charsets tried, which is some fifty times the work.
- Under a new ID, nothing tells a row whose [lost bytes cannot be read again](../budgets/piped-japanese-export-sent-again.md) from a new one.

**Tests.** `TestAMisreadExportIsKnownInAnotherEncodingUnderNewIDs`, whose first case was expected to fail before. `TestKnownAnExportThatIsMisreadInTwoEncodingsIsNew` and `TestKnownARecodedRowIsNewAmongEditedOnes` still are.
