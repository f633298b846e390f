# An ANSI list of names gave one owner two accounts

**Found by** a model that tested input files. The same list in UTF-8 was accepted afterwards.

**Cause.** JSON turned the bytes into U+FFFD before the directory could check them.

**Fix.** Every name, from a file or an argument, is refused if it is not UTF-8 or has a zero or U+FFFD. Marks at the seams of joined lists are dropped, and a repeated header is no name.

**Test.** `TestAListOfNamesIsReadAsItWasMeantOrRefused`.
