# No flag read an export that has families and a thread's parent

**Found by** a model that tried to break the fix of [K17](k17-families-split-under-an-unknown-name.md), which caused it.

**Cause.** "Parent" in a name outweighed "thread", and such a column was weighed even under `--family-column`.

**Fix.** Threads and duplicates are excused beside any word. The flag settles every column but a list or a range, and where two columns differ the refusal offers both.

**Test.** `TestFamiliesAreWholeOrRefused`.
