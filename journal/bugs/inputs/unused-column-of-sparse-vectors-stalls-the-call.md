# An unused column of sparse vectors stalled the call

**Found by** a model that tested clients and connectors. 1,000 rows took 44 s.

**Cause.** Each key of any row became a column.

**Fix.** Among over 256 keys, those that under one row in twenty has share one map. It now takes 0.3 s.

**Test.** `test_counts_of_words_do_not_become_a_column_each`.

**Cost.** A flag cannot name so rare a key.
