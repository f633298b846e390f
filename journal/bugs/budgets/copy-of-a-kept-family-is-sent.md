# A copy of a kept family's text was sent in the same batch

**Found** as a lead by a model that tested the clients. Two owners read such a copy, although no owner is to read any of a family under `--large-families local`.

**Cause.** Copies were looked for only among the lists of earlier jobs.

**Fix.** `keepWithCopies` keeps them, with their own families, wherever a family is kept: for its size, or by its name in a later batch. An earlier job's groups come from its list, and do not change.

**Test.** `TestCopiesOfAKeptFamilysTextsAreKeptInTheSameBatch`.

**Cost.** More runs on the customer's machine, which `submit` counts. At first [a placeholder kept every family that had it](../inputs/one-placeholder-keeps-every-family.md).
