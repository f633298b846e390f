# Copies of a logo passed for a kept family's members

**Found by** a model that tested rows. A memo and two logos, new attachments of a kept privileged mail, were soundly `produce`.

**Causes.** Any copy of any kept text counted for a missing member. That was the suspected cause, but the script still failed once it was fixed: the family had been kept only for its logo, so no list named it, and it was never checked.

**Fix.** Each member is matched once, by its text in the earlier job's roll or by its ID. A family that was kept for a copy is known by its name together with one of its texts.

**Test.** `TestCopiesOfOtherTextsDoNotStandInForAKeptFamilysMembers`.

**Cost.** Another matter's family with the same name and the same kept logo needs `--other-matter`.

**Still open,** as `numbered-familys-new-members-look-sound`: with no such text, the new members are sent alone, as those of a sent family are. The script's control passes only because no worker labels them. The name alone would stop every export that numbers its families afresh, so that was not tried.
