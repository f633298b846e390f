# An overlay was not UTF-8

**Found by** a model that tested input files. 

**Cause.** The ID and the text were checked, and not the family or the heading.

**Fix.** All three names are checked in one place as the input is read. The writer checks too, for jobs that an earlier release took.

**Test.** `TestUTF8IsNeverConvertedAndNothingElseIsTakenForIt`, `TestARowThatWouldNotReadBackIsRefusedByItsID`.
