# `rerun --failed` lost a sound label

**Found by** a model that tested the customer's commands. A mended function that failed on another document of the group took that one's label away.

**Cause.** One run was chosen for the whole group.

**Fix.** Rows are [chosen by document](finished-rows-change-later.md). A rerun that an earlier release made keeps the sound rows that it showed.

**Test.** `TestARerunThatFailsOnAnotherDocumentDropsNoLabel`, `TestASoundRowStaysWhateverRunsLater`. The second alone passed without the fix, since its rerun labels fewer documents than the first run.
