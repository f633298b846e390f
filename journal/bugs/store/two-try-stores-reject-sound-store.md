# Two `try-store` at once called a sound store unsuitable

**Found** by a model that tested the blob store.

**Cause.** All trials used the cell `marks/trial`.

**Fix.** Each has a cell of its own under `archives/`, where it may remove it. `marks/trial` only proves the right to write marks.

**Test.** `TestTrialsAtOnceAllPass`.
