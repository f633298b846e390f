# New members were sound with a part of their family, or none of it

**Found by** models that fixed rows: for a sent family, and for a kept one in a colleague's profile.

**Cause.** Lists named no sent family, and had no family's size.

**Fix.** They have keyed digests of each family's name and size, of each ID, and of each kept text with its family's size. Without `each`, a batch that has fewer known texts is refused.

**First try.** It refused another matter with the same IDs if that lacked an attachment's parent, or also had a family `MAIL`. Such names now count only if the input does not give the job's IDs to new texts. It also named one job at a time.

**Test.** `TestNewMembersAreNotRunWithAPartOfTheirFamilyInAnyProfile`.

**Cost.** With a family column, 8 bytes a document and 16 a family, and without `each` a pass over the families for each list. Neither was timed.

**Still open,** as `numbered-familys-new-members-look-sound`: to go by a name such as `F7` would stop every export that counts afresh.
