# Other unused columns still ended the call

**Found by** a model that tested the fixes to connectors. They had an endless date, a time out of range, or a dict that holds itself.

**Cause.** Only a column's first row was tried, and neither the way to Python's values nor the recursion had a guard.

**Fix.** All rows are tried, nesting ends at eight levels, and a column that still fails goes as values with no text.

**Test.** `test_values_that_python_or_parquet_cannot_hold_are_no_obstacle`.
