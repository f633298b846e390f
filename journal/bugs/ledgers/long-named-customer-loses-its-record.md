# A restore cut a customer with a long name off from its record

**Found by** a model that tested restores. A colleague's `submit` exited with 6.

**Cause.** A namesake's name was cut to 40 characters to make room for its mark, and the record's place follows from the name.

**Fix.** The account keeps the name that it was invited under, whole, beside the one that is shown.

**Test.** `TestACustomersFirstAccountKeepsItsWholeNameAndNoTokenThatWasReplaced`.
