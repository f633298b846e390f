# An unquoted line break cut a text and made a false document

**Found by** a model that tested input files. 

**Cause.** Any short row that reached the text was accepted, since spreadsheets drop last empty cells.

**Fix.** `regularity.go` holds each row against those above. A short row, or the one after it, is refused if its ID is unlike all before, or if the two add up to one row and their IDs are not of one numbering. A separator too many is refused likewise. `--irregular-rows` takes such rows as they are.

**Not chosen.** Refusing every short row is simpler, and would refuse sound files from Excel.

**Limit.** A second paragraph that looks just like the next ID is the same bytes as a sound row.

**Test.** `TestARowThatContradictsTheHeaderIsRefusedByLine`.

What is left falls under the known issue `broken-quoting-reads-as-sound`.
