# Senders and dates were refused as families

**Found by** a model that tested input files, with "From Address", `headers.From` and "SENTDATEGMT". No release had this bug.

**Cause.** "From" had to be the whole heading, and 20190412 was no date.

**Fix.** [Headings are read by words](families-split-by-a-word-within-a-word.md), an inner key counts as a heading, and such a number is a date.

**Test.** `TestTheOrdinaryColumnsOfExportsAreRead`, `TestOrdinaryColumnsAreNotTakenForFamiliesInAnyOrder`.
