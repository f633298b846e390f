# An older list missed a renumbered export

**Found by** a model that fixed the search under any ID.

**How it showed.** 0 of 200 texts were known in another case to a list of `c84e5ac0`, or with a stamp to an earlier one.

**Cause.** Those lists have hashes of the exact case, or of whole texts.

**Fix.** For whole texts, a row is also sought without what looks like a stamp at one end. A list of `c84e5ac0` still has each text's length. If the input's lengths match those far better than its own two halves match each other, `submit` stops and names `--same-matter` and `--other-matter`.

**Test.** `TestAnOlderListKnowsARenumberedExportThatIsStampedOrInAnotherCase`.

**Cost.** Made-up matters with the very same lengths need the flag. A part of an export in another case, and a prompt against the oldest lists, stay open. To refuse those would stop every later input, since nothing tells them from another matter. Reading each older upload back would tell, but only in the profile that has its secret, until it is deleted, and at the price of downloading all of them before the next submit. That was not built.
