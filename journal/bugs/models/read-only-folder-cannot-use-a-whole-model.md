# A read-only folder could not use a whole model

A model that read the code gave the lead.

**How it showed.** By a unit test, the cache failed to hold a whole file that it could not write.

**Cause.** It opened the file for writing before it checked it.

**Fix.** It then opens it for reading, and gives the first error only if something is lacking.

**Test.** `TestAFileThatCannotBeWrittenServesOnlyIfItIsWhole`.

**Cost.** None.
