# A text that was misread and stamped looked new

**Found by** a model that fixed the search under any ID.

**How it showed.** 0 of 200 Cyrillic texts were known.

**Cause.** A text's pattern covers all of it, so a stamp changes it.

**Fix.** The forms of a text beyond ASCII are also sought without its stamp.

**Test.** `TestATextThatIsMisreadAndEndorsedIsKnown`.

**Cost.** 24 bytes for each such form. The other cases stay open, and no fix was tried. No hash outlasts an edit in every run. A counter in a new prompt has the same bytes as another matter. A short text that loses one of several prompts has only a hint of 48 bits, which would match by chance under any ID.
