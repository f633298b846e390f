# An email was parted from attachments that alone had the range

**Found by** a model that tested input files. So it was if they named it in another case.

**Cause.** A range was held against the row below, and not against its start.

**Fix.** A family is refused if its range starts at a document of another, or if its name in another case is such a document's ID.

**Test.** `TestFamiliesAreWholeOrRefused`.
