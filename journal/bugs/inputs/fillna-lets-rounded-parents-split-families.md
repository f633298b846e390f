# Rounded floats among strings split families

**Found by** a model that tested clients and connectors. All 40 rows were labelled apart.

**Cause.** A float in a mixed column went as its text.

**Fix.** An empty string among floats is a gap. Among other values a whole float is spelt as an integer, and one that may have lost digits has no text.

**Test.** `test_a_float_among_strings_is_read_as_one_among_floats`.
