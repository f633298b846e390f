# A Maildir's folders were left out and counted as two files

**Found by** a model that tested input files.

**Cause.** A hidden folder counted once.

**Fix.** Its files are counted, and one that has mail in `cur` or `new` is refused.

**Test.** `TestFilesAsToolsSaveThemAreRead`.
