# A spreadsheet worked out `-1 -2`

**Found by** the model that wrote the guard against formulas.

**Cause.** Lists of numbers were exempt, and a sign is an operator too.

**Fix.** A cell gets an apostrophe if all of it is signed numbers with only white space between them.

**Test.** `TestOnlyFormulasAreChangedForSpreadsheets`. The test of lists had demanded the bug, so its two such forms now have an unsigned number among the others.

**Cost.** A program that reads such a text from CSV meets the apostrophe. Arrays and vectors are unchanged.
