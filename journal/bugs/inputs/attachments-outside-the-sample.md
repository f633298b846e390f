# A few rows with attachments were missed in a large input

**Found by** a model that read the check for nested attachments, and shown by another. Of 50,000 lines of JSON one had an attachment with a text, which got no label, with exit 0. One row under "Attached To" was parted from its parent in the same way.

**Cause.** The sample suits evidence that is counted. This takes one row.

**Fix.** The first pass notes every row that has something within a key for attachments, or no family and a filled cell under such a heading. All those are weighed. Attachments that an object has under their files' names count too.

**Test.** `TestOneRowWithAttachmentsIsFoundOutsideTheSample`.

**Cost.** Those rows are read once more, and each row takes a byte. A column with an unknown name has [its own rule](rare-family-column-outside-the-sample.md).
