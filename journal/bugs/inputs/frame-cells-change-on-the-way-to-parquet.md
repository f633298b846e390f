# A frame's cells changed on the way to Parquet

**Found by** a model that tested frames, Parquet and buckets. NumPy's strings ended at a NUL, an array became its abbreviation, and numbers beside a time became times.

**Cause.** The client trusted whatever Arrow inferred, and otherwise took `str()` of every cell.

**Fix.** Arrow infers only for a column of one type. A mixed one is spelt only if `str()` gives all of each value. Any other value goes in a form that the program refuses, by row and column, only if it uses that column.

**Test.** `test_a_text_is_never_cut`, and `test_random_tables_are_refused_or_come_back_joined`.
