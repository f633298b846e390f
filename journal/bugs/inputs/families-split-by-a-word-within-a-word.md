# Families were split if their heading had a known word inside another

**Found by** a model that tested input files. "Allocation Group" has "location", and "Real Estate" has "state". "Dedup Family ID" passed for a column of duplicates. No release had this bug.

**Cause.** Five lists of patterns, with exceptions, matched anywhere in a heading.

**Fix.** `headings.go` divides a heading into words once, and looks each up in one table. A run of known words is divided too. "Family" outweighs "duplicate" in an export that has no other families.

**Wrong guess.** Whole words alone lost about one in seven of the usual headings when they were written as `GLOBALCUSTODIAN` is. In a heading of one case, the first or last word may therefore be unknown, if both parts have four letters.

**Test.** `TestFamiliesUnderAnyOtherHeadingAreRefused`.
