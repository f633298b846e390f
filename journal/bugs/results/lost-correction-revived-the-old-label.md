# A deleted or cancelled correction revived the old label

**Found by** a model that tested matters, in two ways. The batch with a corrected text was deleted. Or it was cancelled unread, after a later batch had left the document to it. `results` gave the superseded text's label as sound, and exited with 0.

**Cause.** A matter with one batch left was read as a job alone, with no records. `CheckWhole` compared only IDs. And a batch's record left out what an earlier one had just so, though that one is dropped when its job ends unread.

**Fix.** Whatever is read by a matter's name is judged by its records, and `CheckWhole` wants a row for each document's present text. A record keeps every family that was ever otherwise.

**Rejected.** Counting the text of a cancelled batch: a correction that was taken back could then never be undone, since submitting the old text again changes nothing.

**Cost.** About 25 bytes in each later list for a document that has changed, and one more byte a row while submitting.

**Test.** `TestAMatterGivesEachDocumentOneRowThatIsTrue`, in two of its stories.
