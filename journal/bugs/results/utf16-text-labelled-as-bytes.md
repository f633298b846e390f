# Unmarked UTF-16 was labelled as bytes

**Found by** a model that tested input files. 

**Cause.** One control character, such as a closing zero, denied that a file was UTF-16.

**Fix.** The head is decoded in each wide form, and up to a third may be control characters. An odd last byte and UTF-32 are seen too, and a UTF-8 mark before other bytes is refused. A few stray zeros no longer make valid UTF-8 look wide.

**Test.** `TestUTF8IsNeverConvertedAndNothingElseIsTakenForIt`.
