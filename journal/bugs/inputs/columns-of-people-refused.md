# Ordinary exports with a column of people were refused

**Found by** a model that tried to break the fix of [K17](k17-families-split-under-an-unknown-name.md), which caused it.

**Cause.** Forty people on 600 rows are too many to be categories, and the list of names was short.

**Fix.** Values with no digit, on more than ten rows each or five that lie apart, are names. More headings are known.

**Left.** A `MessageID` that repeats is still refused, since attachments often carry their email's.

**Test.** `TestOrdinaryColumnsAreNotTakenForFamiliesInAnyOrder`.
