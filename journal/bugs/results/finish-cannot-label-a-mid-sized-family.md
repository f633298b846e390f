# `finish` could not label a family whose records pass 16 KiB

**Found by** a model that tested the customer's commands. 451 of a kept family's 800 mails were "too large", and `finish` advised itself again.

**Cause.** A local run fitted its records into a result, whose size guards only the ledgers' memory.

**Fix.** On the customer's machine a document that found no room is run by itself, as the rest of an overfull group has been already. A line that is too long still fails. `try` still shows what volunteers would give, but with `--large-families local`, which a model that tested inputs saw it fail under.

**Cost.** One more call for each such document.

**Test.** `TestAKeptFamilyHasEveryRowThoughNoResultHoldsThem`.
