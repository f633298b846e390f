# Escapes that happen to spell UTF-8 gave a text a second budget

**Found by** a model that tested the customer's commands. French texts with `« accepté »` were sent again as Python's `ascii()` writes them.

**Cause.** [The earlier fix](bug-pythons-ascii-escapes-get-a-second-budget.md) read as Latin-1 only the bytes that were not UTF-8, and `\xe9\xa0\xbb` is.

**Fix.** The further form reads every `\xNN` as a character, in Latin-1 and in Windows-1252.

**Test.** `TestATextIsKnownThoughSomeOfItsEscapesSpellUTF8`.

**Cost.** Up to two forms in the list, and three more readings, for a text that has `\x`.
