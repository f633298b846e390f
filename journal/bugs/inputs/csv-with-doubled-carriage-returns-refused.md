# CSV with CR CR LF was refused for the wrong reason

**Found by** a model that tested input files.

**Cause.** One CR was dropped from a line.

**Fix.** All are. Two neighbours were mended with it: a doubled `þ` is read as one, and a comma within a quoted heading no longer strips the spaces that texts start with.

**Test.** `TestFilesAsToolsSaveThemAreRead`.
