# Following the advice on encodings changed every ID

**Found by** a model that tested input files. 

**Cause.** `--encoding` converted a load file or shard that was valid UTF-8.

**Fix.** Such a file is never converted, but for ISO-2022-JP, which is written in ASCII.

**Test.** `TestUTF8IsNeverConvertedAndNothingElseIsTakenForIt`.
