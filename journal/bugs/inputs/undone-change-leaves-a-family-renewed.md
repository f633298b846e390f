# A change that a later batch undid stayed in its family's rows

**Found by** a model that tested the customer's commands. Week 2 had a placeholder for a privileged attachment, and week 3 its text again. Read together, the batches gave the mail a sound `produce`.
It was a regression of [renewed rows](late-attachment-leaves-its-familys-rows-stale.md).

**Cause.** Every member had a row for its text, so week 3 left the family out, and week 2 stayed the last to have run it.

**Fix.** A member counts as changed if its text differs from that with which its family last ran beside earlier rows. It gets another row, and the family runs whole.

**Missed at first,** as a model that tested the fix found: once a further batch had run the family, the placeholder was itself beside, and its other text passed for another matter's. One member with the same text now shows the matter.

**Tests.** `TestAMemberWhoseTextIsRestoredRunsWithItsFamilyOnceMore` and `TestATextThatIsRestoredAfterAnotherChangeRunsOnceMore`.

**Cost.** `--only-new` reads what earlier batches kept from their folders. It goes by the folder of the batch that made the change, so a profile that lacks it leaves the family out, as does a batch with nothing to send, or one that restores every member. A batch that changed every member hides the change too: 21 of a tester's 128 histories of four weeks still end so, where 65 did.
Another matter's family with the same IDs, and the same logo under one of them, can give the others a second row.
