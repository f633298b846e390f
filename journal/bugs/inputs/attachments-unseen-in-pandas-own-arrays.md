# Some lists of attachments in a frame went unchecked

**Found by** a model that tested the earlier fixes. It showed with pandas' arrays, frozensets, and NumPy arrays of which one was empty.

**Cause.** They went as values with no text.

**Fix.** Each kind of collection goes as a list, and a struct among strings as its own strings. A tuple of unlike values is one key again, as in `c84e5ac0`.

**Test.** `test_any_collection_of_attachments_stays_a_list`, `test_structs_among_strings_keep_their_ids`, `test_a_tuple_of_unlike_values_names_a_family`.
