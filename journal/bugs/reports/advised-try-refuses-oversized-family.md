# `submit` advised a `try` that refused the input

**Found by** a model that read the advice. With nothing left to send, `submit` names `try`, which refused a family that no group can hold.

**Cause.** Only `submit` and `finish` could run such a family in pieces. `--no-families` would have parted all the others too.

**Fix.** `try` takes `--large-families local`, and the advice has it where the input needs it. Without it the refusal stays, since it shows a wrong family column.

**Test.** `TestTheAdvisedTryTakesAFamilyThatNoGroupHolds`.
