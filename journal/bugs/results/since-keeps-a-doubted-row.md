# `--since` never told that a merge had put its rows in doubt

**Found by** a model that tested merges. `results` had 100 of 100 rows in doubt, and the next `--since` exited with 0.

**Cause.** It looked only at what followed the cursor. `finish` and a restore went untold in the same way.

**Fix.** A cursor carries a sum over the rows given that differed from the run's own results, and a count of groups. A read of an ended job compares those with what there is now, and exits with 7 if they differ. Giving rows again was rejected, since programs rely on each coming once.

**Test.** `TestEverySoundRowIsThatOfItsWholeFamilyHoweverItIsMadeOrRead`, and `TestACursorThatIsPastTheJobsGroupsIsStale`, which makes up the cursor and restores nothing.

**Cost.** Cursors are longer, and earlier ones still work. Each read of an ended job that has rows in doubt or from elsewhere reads all of them.
