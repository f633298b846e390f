# `submit` returned the job that had ignored the families

**Found by** a model that tested the customer's commands. With `--family-column` added, it exited with 0 and the first job's ID.

**Cause.** Nothing on a list stood for the families.

**Fix.** A field of its own does, whatever their order and names, so that a job of an earlier release still matches. Another `--weight` counts as other terms too, and `--no-families` only if it changes the groups.

**Test.** `TestTheSameTextsInAnotherFormatAreTheSameJob`.
