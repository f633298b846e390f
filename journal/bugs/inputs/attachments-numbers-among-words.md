# Attachments' numbers among words were taken for a file's name

**Found by** the model that mended [lists with a word at one end](../budgets/list-with-a-word-parts-attachments.md). With IDs that are numbers, `2 3 image001.png` and `a.png, 2, b.png` under "Attachments" gave exit 0, and split families.

**Cause.** [The fix for numbers in files' names](a-number-in-a-file-name-refuses-the-export.md) excused any cell that could be one. It was made for an export with a family column, where no flag got past the refusal, and it applied to all.

**Fix.** In an export with no families every such number counts again, since `--no-families` costs nothing there. The excuse is kept under a heading of names, folders or the like, for `2 files`, and for a name that starts with a word and has one number, as `Exhibit 3 signed.pdf`.

**Test.** "numbers before a file" and the cases after it, in `TestFamiliesAreWholeOrRefused`.

**Cost.** Beside IDs that are numbers, `2023 report.pdf` under "Attachments" needs `--no-families`, if a document has that ID and the export has no families.

**Left,** as the known issue `attachments-numbers-among-words`. `Doc 2 image001.png` is the same bytes as one file's name. So is `2 3 image001.png` where a family column says that 2 and 3 are no attachments, and the column is believed.
Items between commas or semicolons are not divided at their spaces, since `Annex 1; Annex 2` is the same bytes as `Doc 1; Doc 2`.
