# An odd value in an unused column ended the call

**Found by** a model that tested frames, Parquet and buckets. A file name that is not UTF-8 raised a bare `UnicodeEncodeError`.

**Cause.** The client trusted whatever Arrow inferred, and otherwise took `str()` of every cell.

**Fix.** Arrow infers only for a column of one type. A mixed one is spelt only if `str()` gives all of each value. Any other value goes in a form that the program refuses, by row and column, only if it uses that column.

**Test.** `test_a_polars_column_that_arrow_lacks_is_no_obstacle`, and `test_random_tables_are_refused_or_come_back_joined`.
