# A repeated submit returned the old IDs

**Found by** a model that tested pipelines of dataframes.

**How it showed.** After the IDs were trimmed, none of the results' IDs joined to the frame.

**Cause.** The record knows an ID without its spaces or its type, so the input passed for the same.

**Fix.** A repeat compares the folder's IDs and their type with the input's, and exits with 6 if they differ. That needs no new format.

**Test.** `TestASubmitThatIsRefusedChangesNothing/other_IDs`.

**Cost.** Digits that were strings in JSON Lines, and come again in a CSV, now exit with 6 too.
