# Escapes that happen to spell UTF-8 gave a text a second budget

**Found by** a model that tested the customer's commands. French texts with `« accepté »` were sent again as Python's `ascii()` writes them.

**Cause.** [The earlier fix](pythons-ascii-escapes-get-a-second-budget.md) read as Latin-1 only the bytes that were not UTF-8, and `\xe9\xa0\xbb` is.

**Fix.** Further forms read every `\xNN` as a character, in Latin-1 and in Windows-1252.

**A regression,** which a model that tested the fix found: it first replaced the earlier form, which raw Latin-1 with an `&amp;` needs, as do bytes in two charsets. That form is back.

**Test.** `TestATextIsKnownThoughSomeOfItsEscapesSpellUTF8`.

**Cost.** Up to two more forms in the list, and two more readings, for a text that has `\x`.
