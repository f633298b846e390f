# Checking a model ignored `--cores`

A model that read the code gave the lead.

**How it showed.** By a unit test, a file was hashed on several cores whatever was lent.

**Cause.** `pack.HashParts` went by the machine's cores.

**Fix.** It takes the worker's, and the cache checks one file at a time. Those cores are still beside the ones that run tasks meanwhile.

**Test.** `TestAFileIsCheckedOnNoMoreCoresThanAreLent`.

**Cost.** A worker that lends few cores takes longer to check a model.
