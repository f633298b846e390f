# A family key that few rows have was said to be missing

**Found by** a model that tested connectors. `family_column="meta.family"` was refused where the dicts had 300 keys among them.

**Cause.** Since `68389fa3`, rare keys go into one map, even if a flag names them.

**Fix.** A key that a flag names, or leads through, keeps a column of its own.

**Test.** `test_a_flag_names_a_key_that_few_rows_have`.
