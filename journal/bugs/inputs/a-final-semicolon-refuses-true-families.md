# A final semicolon refused an export with true families

**Found by** a model that tried to break [the fix for ranges and lists of one](range-under-attachments-splits-families.md). `Exhibit 3 signed.pdf;`, or `120;` under "Attachment Sizes", was refused even with `--family-column`. `7781b03` read both.

**Cause.** A separator anywhere in a cell made every number in it a list's item, which no flag overrules.

**Fix.** A list of one is judged without its separator. A family column is overruled only by an item that has nothing but numbers, under a heading that does not measure. For any other number [the column is believed](a-date-in-an-attachments-name-refuses-the-export.md) if it gives both rows a family, or the flag names it.

**Test.** "a final semicolon" and the cases after it, in `TestSizesAndCountsOfAttachmentsAreNoIDs`.
