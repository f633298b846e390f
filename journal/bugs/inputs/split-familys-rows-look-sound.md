# A split family's rows looked sound

**Found by** a model that tested the earlier fixes. No member of a family of 70 saw all of it, and the exit code was 0.

**Cause.** Only a result's own mark, or a list of a kept family's pieces, put a row in doubt.

**Fix.** One rule replaces that list: a row is `apart` if its group has fewer of the family than the folder's `origin` does. Earlier jobs have that file too. `finish` gathers the family from its groups, in the input's order, and runs it once. `rerun --failed` spends no read on it unless the function declares `each`.

**Test.** `TestOnlyFinishMendsTheRowsOfASplitFamily`, `TestASplitFamilysRowsAreInDoubtUntilFinishRunsItWhole`.

**Cost.** Every read of a job with families and no `each` loads `origin`, and is refused if the folder has lost it. `--wait` reads the rows of such jobs of earlier releases too.

**Wrong guess.** That kept groups could be gathered too. They run before the others' IDs are sealed, and are whole already if they can be.
