# A list of attachments with a word at one end split families in silence

**Found by** a model that tried to break [the fix for numbers in files' names](../inputs/a-number-in-a-file-name-refuses-the-export.md). With IDs that are numbers, `2, 3, 4, image001.png` and `2, 3 and 4` gave exit 0.

**Cause.** That fix counted a list's numbers only if one stood at both ends.

**Fix.** Between commas they count if one stands at either end, or if there are two. With spaces alone both ends are still needed, since `2 3 image001.png` has the form of `1 2 minutes.doc`: [a later fix](../inputs/attachments-numbers-among-words.md) took that up.

**Test.** "or before one" and the three cases after it, in `TestFamiliesAreWholeOrRefused`.

**Cost.** A file that is named `Annex 1, 2, 3, 4.pdf` refuses an export with such IDs again.
