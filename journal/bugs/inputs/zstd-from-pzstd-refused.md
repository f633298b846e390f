# A .zst file from pzstd was refused as UTF-16

**Found by** a model that tested input files.

**Cause.** Only the magic number of a data frame was known.

**Fix.** The library reads the header. A file from `zstd --long` is refused by that name.

**Test.** `TestFilesAsToolsSaveThemAreRead`.
