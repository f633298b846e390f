# A kept text with three stamped copies was sent

**Found by** a model that tested the fixes for second budgets.

**How it showed.** Volunteers were given 30 copies of kept documents.

**Cause.** That of [a sent text with three copies](stamped-text-with-three-copies-is-sent-again.md).

**Fix.** The same.

**Test.** `TestAMailInSeveralRowsIsKnownAndAFormLetterIsNot`.
