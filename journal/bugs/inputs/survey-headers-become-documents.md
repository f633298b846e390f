# A survey's further header rows became documents

**Found by** a model that tested input files, as a suspicion. Rows 2 and 3 of an export from Qualtrics got labels. `7781b03` had refused the file.

**Cause.** The fix of [second headers](second-header-read-as-document.md) held a row against the one above, and the first has none.

**Fix.** Either of the first two rows is refused if its ID repeats the ID's heading, or if all its cells are JSON objects.

**Test.** `TestARowThatContradictsTheHeaderIsRefusedByLine`.
