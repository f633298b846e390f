# A DAT file that had lost its quotes was read with garbled IDs

**Found by** a model that tested frames, Parquet and buckets. Every ID had U+FFFD on each side.

**Cause.** Headings match whatever their punctuation, so an unknown quote passed as none.

**Fix.** A header whose names all still stand between one sign is refused, with the likely cause or `--quote`.

**Test.** `TestALoadFileThatLostItsQuotesIsRefused`.
