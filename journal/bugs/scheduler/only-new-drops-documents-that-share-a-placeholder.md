# `--only-new` dropped documents that share a placeholder

**Found by** a model that tested the customer's commands.

**How it showed.** Of two batches with 250,000 copies each, 11 to 21 new documents got no row.

**Cause.** Among copies of a text, a list told documents apart by 32 bits of their IDs.

**Fix.** New lists have 64. Against an older one, a match among more than about a million pairs of copies counts as a changed copy, which gets a row on the customer's machine, unless the input has exactly all of that list.

**Test.** `TestNoCopyOfAPlaceholderIsTakenForAnother`.

**Cost.** Four bytes a document. Against an older list such a placeholder may have a row in both jobs.
