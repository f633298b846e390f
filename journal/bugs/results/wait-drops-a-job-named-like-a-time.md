# `results 1h 2h --wait` left out a job

**Found by** a model that tried to break the fix of [N5](../ledgers/n5.md), which caused it. Half the rows were written, with exit 0.

**Cause.** The last argument that read as a time was the limit, wherever it stood.

**Fix.** It must follow the flag, unless the command has no room for it. If a job has that name too, `results` exits with 2.

**Test.** `TestAJobThatIsNamedLikeATimeIsNotTakenForTheLimit`.
