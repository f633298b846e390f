# Tuples of nulls formed one family

**Found by** a model that tested connectors. With `zip(box, number)` as the family, 29 loose documents soundly got another's label.

**Cause.** `spelt_key` spelt `(None, None)` as a name, and floats that may have lost digits too.

**Fix.** A tuple of only gaps is no family. One with some gaps, or such a float, is refused if its column is used: `("ann", NaN)` may be a key, or all of a mailbox's loose documents.

**Tests.** `test_a_tuple_of_gaps_names_no_family`, `test_a_tuple_that_may_join_strangers_is_refused`.

**Cost.** Keys with an optional part must be cast to text. The refusal names the row and the column, but not the gap.
