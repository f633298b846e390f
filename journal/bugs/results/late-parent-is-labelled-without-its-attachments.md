# A mail that came a batch after its attachments was labelled without them

**Found by** a model that tested the customer's commands. The mail was a sound `produce` though an attachment was privileged. So was a late sibling.

**Cause.** A family that is named for its parent counted as the same only if the earlier job had that parent. A parent with an empty cell was never asked about, and a lone attachment's family was not listed.

**Fix.** A name also counts if the job had a family of that name and no such document, and the batch shows that it is a document's. New documents in no family are asked about by their IDs.

**A regression,** which a model that tested the fix found: a lone attachment with a new text looked like a late sibling of itself. The list now has the members of such a family too.

**A mend that was undone.** Where its parent comes with it, the batch is still refused: `corrected-orphan-looks-missing`. Counting it by its ID let that through, but the list's size is of different texts. The next model to test it found that two corrected orphans with one earlier text made up for a missing sibling, and got sound rows. A needless refusal is the lesser bug.

**Test.** `TestNewMembersAreNotRunWithAPartOfTheirFamilyInAnyProfile`.

**Cost.** Those documents' rows are read once more, under a function without `each`. A bare number does not count, since another matter may count its families with it: that is in `numbered-familys-new-members-look-sound`.
