# A number in an attachment's name refused a sound export

**Found by** a model that tried to break the rules for families. "Exhibit 3 signed.pdf" refused 50,000 rows that were numbered from 1, by the wrong line. `7781b03` read them.

**Cause.** A cell was divided at spaces and commas, and any piece that was a number named a document.

**Fix.** Numbers count only in a list that starts and ends with one, or whose separators files' names lack, such as `;`. The refusal gives the line that shows it.

**Test.** "numbers in files' names" and the cases after it, in `TestFamiliesAreWholeOrRefused`.

**Cost.** A list such as `2, 3, lease.pdf` was not noticed, which [the next fix](../budgets/list-with-a-word-parts-attachments.md) mended.
