# A program's `Index` could change between the list and the upload

**Found by** a model that read the code, and shown by the test below.

**How it showed.** An `Index` that gave other texts of the same size had them uploaded, and no list had them.

**Cause.** Only the groups' sizes were compared between the passes.

**Fix.** `Input.Steady` remembers a digest of each group for the length of one `Submit`. Between calls the program's `Fingerprint` still stands for its documents.

**Test.** `TestAProgramUploadsNothingThatItsListLacks`.
