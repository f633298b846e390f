# A column of paths was refused

**Found by** a model that tested clients and connectors. `c84e5ac0` read it.

**Cause.** Paths and enums were not among the values that have an exact text.

**Fix.** They are now.

**Test.** `test_paths_and_enums_are_read_as_their_texts`.
