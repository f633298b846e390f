# `--send-copies-of` let another kept text go

**Found by** a model that tested the fixes for second budgets.

**How it showed.** A kept document was a short secret before the named placeholder. Its copy was sent.

**Cause.** When stamped copies came to be kept, the flag was made to let go of any row with few further letters. Digits did not count.

**Fix.** It lets go only of rows that have nothing more than the prompt and the stamp of their whole export.

**Test.** `TestAKeptFamilyStaysKept/beside_a_text_that_is_let_go`.
