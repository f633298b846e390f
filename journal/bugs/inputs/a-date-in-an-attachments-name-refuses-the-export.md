# A date in an attachment's name refused an export that had its families

**Found by** a model that tried to break [the fix for lists with a word](../budgets/list-with-a-word-parts-attachments.md). `Minutes of March 3, 2021` under "Attachments" refused 3,000 numbered rows with a true "FamilyID". Only `--no-families` got past. `7781b03` read them.

**Cause.** A number at one end of a cell with a comma was taken for a document's, and that overruled the family column, even under `--family-column`.

**Fix.** A cell that has a word, and may be one name, no longer overrules a column that gives both rows a family. If either has none, the refusal names `--family-column`, which settles it. A list of nothing but numbers, or one with semicolons, is refused as before.

**Test.** "a date beside families" and the cases after it, in `TestFamiliesAreWholeOrRefused`.

**Cost.** Where such a cell is a list after all, and the family column is wrong, the column is followed. That is part of the known issue `attachments-numbers-among-words`.
