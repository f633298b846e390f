# JSON Lines under a comment, or with bare carriage returns, got a false reason

**Found by** a model that saved the samples again in many forms. The first was said to lack an ID column, and the second to have more after its brace.

**Cause.** The form is told from the first line.

**Fix.** Each refusal names its cause.

**Test.** `TestARowThatContradictsTheHeaderIsRefusedByLine`.
