# UTF-8 texts were converted from Windows-1252

**Found by** a model that tested input files. 

**Cause.** One control character denied that a file was UTF-8.

**Fix.** Valid UTF-8 stays, unless the named encoding spells letters with control characters and the file is full of them.

**Test.** `TestUTF8IsNeverConvertedAndNothingElseIsTakenForIt`.
