# Families were split if their codes or heading looked like a date

**Found by** a model that tried to break the fix of [K17](k17-families-split-under-an-unknown-name.md), which caused it.

**Cause.** "MARTIN-000012" passed for March, "Consolidated" has "date" in it, and any value with a space was a phrase.

**Fix.** A date needs a real month and a day or year. Beside a word such as "family", a name such as "date" or "size" excuses only cells that are numbers or dates. A phrase has two words. No description excuses a column of attachments, or one that names other rows.

**Test.** `TestFamiliesAreWholeOrRefused`, `TestAnUnnamedFamilyColumnIsFoundInAnyOrderAndSpelling`.
