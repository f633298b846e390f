# The second of two joined volumes got garbled IDs

**Found by** a model that tested input files. 

**Cause.** The first 4 KiB decided the encoding of the whole file.

**Fix.** A file that is said to be in a legacy encoding is first read whole. If it has both UTF-8 and other text it is refused, with both lines. An ID in other quotes than the first rows is refused too.

**Wrong guess.** Converting line by line looked kinder, but "Spaß…" in Windows-1252 is valid UTF-8, and so is one pair of Chinese characters in a hundred in GBK.

**Cost.** One more pass over such a file, and a second copy of a piped one.

**Test.** `TestUTF8IsNeverConvertedAndNothingElseIsTakenForIt`.
