# Edited rows, or lost bytes, hid an export that was saved in another encoding

**Found by** a model that tried to break [the earlier fix](../budgets/advised-encoding-resends-japanese-export.md), as a lead, and the model that mended it, by reading. Tests of the command showed both.
With 10 long rows edited at the start of a misread export, none of the 10 unchanged ones was known. Nor were any of 20 Japanese rows, sent as UTF-8, once they were saved as Shift-JIS and read under `windows-1252`.

**Cause.** The search for the file's charset was spent in the order of the rows. And every byte that a conversion had lost was taken for 0x81, where Shift-JIS also has 0x8D, 0x8F, 0x90 and 0x9D.

**Fix.** As much search again is spread over all the rows, and a charset that fits late is tried on those that were passed over. Lost bytes come from reading the file unconverted.

**Limits.** A few unchanged rows among many edited ones can miss the sample, which is in the known issue `misread-export-under-new-ids`. Lost bytes are still guessed where the unconverted file gives other rows, which [fails safe](../budgets/piped-japanese-export-sent-again.md).

**Cost.** Each earlier matter that is numbered alike adds about 0.2 s to a submit of 5 MB with `--encoding`. An input that lost bytes is scanned once more, and that index is held beside its own.

**Tests.** `TestRecodedRowsAreKnownAfterManyEditedOnes` and `TestARowIsKnownWhicheverBytesItsReadingLost`, which both failed first.
