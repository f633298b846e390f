# Texts with a mark got a second budget

**Found by** a model that tested the fix for line ends. Files with UTF-8's mark were new when a script packed them into JSON Lines. So were texts with ® that an earlier release had sent, when they came as DAT.

**Cause.** A file's reader drops the mark and a row's does not. No earlier form had the ® that a DAT file's reader takes for a line break.

**Fix.** A digest leaves the mark out. For older lists a text is also tried with and without it, and a DAT file's with every line break as ®.

**Test.** `TestATextIsKnownWhateverItsLineEnds`, `TestATextIsKnownAsAnEarlierReleaseReadItWithOrWithoutItsMarks`.

**Cost.** One more form for each document, where there are older lists. A text of theirs with both ® and line breaks is still new as DAT.
