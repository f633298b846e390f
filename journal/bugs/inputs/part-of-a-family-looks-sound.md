# New members were sound with a part of their family, or none of it

**Found by** models that fixed rows: for a sent family, and for a kept one in a colleague's profile.

**Cause.** Lists named no sent family, and had no family's size.

**Fix.** They have keyed digests of each family's name and size, of each ID, and of each kept text with its family's size. Without `each`, a batch that has fewer known texts is refused.

**First try.** It refused another matter with the same IDs if that lacked an attachment's parent, or also had a family `MAIL`. Such names now count only if the input does not give the job's IDs to new texts. It also named one job at a time.

**Test.** `TestNewMembersAreNotRunWithAPartOfTheirFamilyInAnyProfile`.

**Cost.** With a family column, a list has 8 bytes more for a document and 16 for a family. Without `each` there is a pass over the families for each list. Holding those digests took a submit of 3 million documents from 367 to 446 MiB, so the IDs' are now streamed into the list: 363 MiB.

**Still open,** as `numbered-familys-new-members-look-sound`: to go by a name such as `F7` would stop every export that counts afresh.
