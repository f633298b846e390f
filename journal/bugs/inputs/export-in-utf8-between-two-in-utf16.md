# An export in UTF-8 between two in UTF-16 vanished

**Found by** a model that ran `TestRandomExportsAreReadExactlyOrRefusedAndSoundOnesAreRead` with 40,000 seeds. Only seed 27,969 failed: 30 of 80 rows had no label, with exit 0.

**Cause.** Read as UTF-16, the middle export has no line's end. It became the start of the third one's first heading, which was not used.

**Fix.** A later header is refused if something stands before its byte-order mark.

**Test.** `TestAnExportInUTF8BetweenTwoInUTF16IsRefused`.

If the export in UTF-16 does not end its last line, the other joins that line's last cell. That [has a fix of its own](export-joined-to-an-open-line-of-utf16.md).

**What that test lacks.** It writes only tables with a header, with codes for IDs and a family on every row, in UTF-8, Windows-1252 or UTF-16LE with a mark. It has no JSON Lines, folders, paths, packed or piped input, numbers for IDs, lists of attachments, or input large enough to be sampled.
