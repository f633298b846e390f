# Texts as Python's `ascii()` writes them got a second budget

**Found by** a model that tested budgets. Texts with accents came back under new IDs with `\xe9` for `é`, and were sent again.

**Cause.** Above `\xad`, such an escape was read only as a byte.

**Fix.** A text whose escapes leave bytes that are not UTF-8 has one more form, with those read as Latin-1.

**A wrong guess.** Reading them only as characters lost the `repr()` of bytes that had been sent in Windows-1252: 41 of 200 short texts were known, where all had been.

**Test.** `TestATextIsKnownAsPythonsASCIIWritesIt`.

**Cost.** One more form for such a text. A form matches only a whole text, so one that also has a new prompt is in `some-changed-texts-look-new`.
