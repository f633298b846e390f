# An embedded OpenDocument file had no row

A model that tested clients found this before any release had it. One that was an object within a Word file was dropped.

**Cause.** Only Office's name for the stream with a whole file was known, and any other object counts as a picture.

**Fix.** The streams `package_stream` and `EmbeddedOdf` are taken too, so the file gets its `unreadable` row.

The test is `TestAnEmbeddedFileOfLibreOfficeHasARow`.
