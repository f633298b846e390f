# Families were split when parents listed their attachments in other ways

**Found by** a model that tested input files, with JSON objects, `{A1,A2}` and `A1.pdf;A2.pdf`.

**Cause.** A list had to be of bare IDs.

**Fix.** [Objects are read](attachments-within-a-row-ignored.md). Braces, parentheses and a file's extension are dropped.

**Test.** `TestFamiliesAreWholeOrRefused`, `TestAttachmentsWithinARowAreNotLeftOutOrParted`.
