# 390 of 500 rows vanished into one text

**Found by** a model that tested input files. 

**Cause.** One swallowed line whose ID had no digit cancelled the evidence of all the others.

**Fix.** A quote that runs over several lines is judged by most of them. An ID needs no digit, and a line may lack its last cells if its ID goes on from the first.

**Limit.** A swallowed row and a line of a table within a text are the same bytes, so the whole file still votes. `--quote` settles it.

**Test.** `TestARowThatContradictsTheHeaderIsRefusedByLine`.

What is left falls under the known issue `broken-quoting-reads-as-sound`.
