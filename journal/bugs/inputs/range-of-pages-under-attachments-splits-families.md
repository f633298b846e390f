# A family's range of pages under "Attachments" split it

**Found by** a model that tried to break [the fix for ranges](range-under-attachments-splits-families.md). `ABC000001-ABC000009` on document ABC000001, and `ABC000004 to ABC000009; logo.png`, gave exit 0, as with `7781b03`.

**Cause.** Only a range's ends were looked up. Here one is the row itself, and the other is a page and no document. Words and spaces within a range were understood only if it was the whole cell.

**Fix.** In an export with no families, a range that starts at its own row names the next document within it, among its first 10,000 pages. Each item of a list is tried as a range before it is divided at spaces.

**Test.** `TestARangeOfPagesUnderAttachmentsIsNoticed`.

**Not taken for a range:** the row's own ID and a shorter number, as `ABC000001-002`, which is how attachments are often named.
