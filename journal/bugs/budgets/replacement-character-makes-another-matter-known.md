# Sound texts with U+FFFD made another matter "already sent"

**Found by** a model that tried to break [the fix for lost bytes](piped-japanese-export-sent-again.md), which caused it. A DAT file pointed to UTF-8 files with U+FFFD, as text from PDFs has. Beside a matter that was numbered alike, `submit` exited with 6, also with `--only-new`.

**Cause.** Under a legacy encoding any U+FFFD was taken for a lost byte, even in a document that was never converted.

**Fix.** A text has lost bytes only if it differs from what its file holds.

**Test.** `TestAReplacementCharacterThatAFileHoldsMakesNoOtherMatterKnown`, which failed first.
