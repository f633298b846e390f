# Indented JSON files were labelled whole

**Found by** a model that tested input files. 

**Cause.** Only the first line was parsed.

**Fix.** A file that is one object is a row however it is laid out. Once a flag names a key, an object that lacks it is a faulty row. An empty `.json` file is an empty document, unless it lies beside shards.

**Test.** `TestOnlyTheTextIsLabelled`.
