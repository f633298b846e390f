# An ANSI DAT with ¶ separators was refused for the wrong reason

**Found by** a model that tested input files. 

**Cause.** The one-byte quote was known only beside U+0014.

**Fix.** It is known beside every separator. With `--no-header`, a first ID in braces is no longer taken for JSON.

**Test.** `TestUTF8IsNeverConvertedAndNothingElseIsTakenForIt`.
