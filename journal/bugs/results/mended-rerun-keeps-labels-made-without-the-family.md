# A mended rerun kept labels that were made without the family

**Found by** a model that tested workers. Four attachments stayed `produce` after `rerun --failed` had seen them with their privileged email.

**Cause.** They counted as sound, and a sound row never changes.

**Fix.** They have [the mark](family-over-the-memory-limit-is-labelled-apart.md), and rank below any row of a whole call.

**Test.** `TestEverySoundRowIsThatOfItsWholeFamilyHoweverItIsMadeOrRead`.
