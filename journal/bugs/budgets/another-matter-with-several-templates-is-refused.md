# Another matter with several templates was refused

**Found by** a model that tested the fixes for second budgets.

**How it showed.** A second month of notices, from 20 templates, was refused as sent.

**Cause.** The first search under any ID took the ticket and the account around each template for a numbered prompt and stamp.

**Fix.** A text that stands between over 16 digits, which differ from the listed ones, in three or more rows, is a form letter. It counts only where eight other texts show the export to be the same.

**Test.** `TestAMailInSeveralRowsIsKnownAndAFormLetterIsNot`.

Notices with fewer digits cannot be told from restamped copies, and count as known.
