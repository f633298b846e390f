# The same rerun ran twice from a copy of the folder

**Found by** a model that tested reruns. It spent a further run of reads, and two jobs had one name.

**Cause.** The run that exists was looked for only among the folders.

**Fix.** The cluster's list is asked too. The command names that run, and exits with 6.

**Test.** `TestTheSameRerunFromACopyOfTheFolderRunsNothing`.

**Cost.** A new rerun lists the customer's jobs.
