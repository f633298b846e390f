# Rows with words for IDs were lost in a quote

**Found by** a model that read the fix for a greeting in quotes, and shown by another. In an export that never quotes, a text starts with `"` and a later one ends in it. If the rows between were empty and had words for IDs, they were lost with exit 0. `7781b03` refused the file.

**Cause.** "Hi," and an empty row are the same bytes, and such a line counted as evidence of text. So did the row's own line, if its text was only the quote.

**Fix.** It counts for neither, but as the last line under an ID that is no word. That holds before further cells too, where random sound files, read by `7781b03` beside this program, showed a refusal.

**Test.** "empty rows in a quote" and the three cases after it, in `TestARowThatContradictsTheHeaderIsRefusedByLine`.

**Cost.** Where IDs are words, a file whose quotes mostly hold one line and then "Thanks," needs `--quote '"'`, as in `7781b03`.
