# A late loss of large results went unseen

Found by a model that tested the ledgers. `results` exited with 1 while the cluster was called whole.

**Cause.** Only archives were looked for.

**Fix.** The same listing now sums each ended job's segments against what its archive says, and a failed read has that done at once. The read alone is no proof, since a customer may ask for any extent. Segments that no result uses can hide a loss of their size.

**Test.** `TestLargeResultsThatAreLostLateAreNamedUntilTheyAreBack`.
