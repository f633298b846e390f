# A sound CSV was refused for "Hi," and "Thanks,"

**Found by** a model that tested input files. No release had this bug.

**Cause.** A word and a comma read as a row of two fields, so the quote seemed to swallow rows.

**Fix.** A line with nothing after its first field is a row only if its ID goes on from the first.

**Test.** `TestARowThatContradictsTheHeaderIsRefusedByLine`.
