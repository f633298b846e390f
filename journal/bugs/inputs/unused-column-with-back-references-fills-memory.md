# An unused column of linked dicts filled the memory

**Found by** a model that tested the earlier fixes. Each mail held its thread, which was unfolded to eight levels.

**Cause.** Only the depth was bounded.

**Fix.** A member whose values were met further up is unfolded only to its scalars, and one nested value goes into at most four lists of a level. Types that Parquet always holds get no trial write.

**Test.** `test_values_that_refer_to_each_other_are_not_multiplied`, `test_counts_of_words_do_not_become_a_column_each`.

**Cost.** If more than four rows list the very same dict, only the first four are checked against its family.
