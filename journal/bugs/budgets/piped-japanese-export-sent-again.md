# An export whose lost bytes could not be read again got a second budget

**Found by** models that tried to break the fixes for encodings. A Shift-JIS export was piped in, grew, and was piped in again under the advised `windows-1252`. All 200 old rows were sent again, and one owner read 105 under a cap of 50%.
So it went for JSON Lines, for a DAT file with the quote FE, and for a CSV with one Japanese ID or family (`one-japanese-name-resends-the-export`). `7781b03` does the same.

**Cause.** A garbled row counted as known only beside a sure one, or if its lost bytes could be read again. Wherever that second reading failed, the row was new. And a DAT file that is taken for Windows-1252 for its quotes alone passed for UTF-8, so nothing was searched.

**Fix.** A pipe's own bytes are kept, so it is read again like a file. Where the second reading fails, or does not give a row's bytes, garbled rows count as known if they are most of those that have the job's IDs.
That was thought to leave no road, and [left one](chinese-dat-export-sent-again.md). An unchanged row that loses nothing is recognised and vouches for the others, so without one nearly all are garbled. Such a DAT file is now compared, and listed, as one that was read under a named encoding.

**Cost.** A piped input that is converted or unpacked takes room in `TMPDIR` twice. Another matter that is numbered alike, and most of whose rows lose bytes for good under a wrong `--encoding`, is refused with the advice to give the true one. `--only-new` labels it on the customer's machine.
Beside a job of a one-byte DAT file, or with one as input, `submit` reads its input once more.

**Tests.** `TestRowsThatLoseBytesAreNotSentAgainInAnyFormatOrThroughAPipe`, `TestADATThatIsReadWithNoEncodingSharesItsBudgetWithOtherReadings`, and `TestAFewLostBytesMakeNoOtherMatterKnown` for the other side.
