# Copies with worded stamps were spread, and not counted

**Found by** the model that fixed [copies that differ in white space](copies-that-differ-in-white-space-are-spread-uncounted.md).

**Cause.** Only digits and capitals passed for a stamp, and only beside 144 bytes of text.

**Fix.** A line at either end is left out if it has only the words of a legend, as "Page 3 of the production" does. 48 bytes of text are then enough.

**Test.** `TestEndorsedCopiesWithinAnUploadAreOneText`.

**Still open** for other words. To drop any short line would put 64 different form letters in one group, and refuse a program that keeps one of them.
