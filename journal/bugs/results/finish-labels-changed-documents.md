# `finish` labelled changed documents

**Found by** a model that tested copies of a job's folder. On a second machine, `finish` took an export with the same IDs and other texts, and 88 of 200 rows were wrong for good.

**Cause.** The check used the profile's list, and took a missing list for no change. It left out kept groups, and Go had none.

**Fix.** The client checks every group that it runs against the job's own folder: the new roll, which has a stamp for each document, or else the digests of its packs. What an earlier release kept is checked against the job's list, which is fetched.

**Test.** `TestACopyOfTheFolderKnowsAChangedDocument`, `TestFinishRefusesAChangedDocument`.

**Cost.** The roll takes 20 bytes a document. Without one, `Finish` reads every group of a pack that it runs any of.
