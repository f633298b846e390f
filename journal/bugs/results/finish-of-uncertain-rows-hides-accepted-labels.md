# `finish` of a rerun's uncertain rows hid accepted labels for good

**Found by** a model that tested lost archives. The first job's archive was lost, both it and its rerun were finished as advised, and the archive was put back. Eight labels stayed changed, with exit code 0.

**Cause.** Rows were marked as stand-ins only if their own run's results were lost. The rerun's were there.

**Fix.** Rows that take the place of uncertain ones are stand-ins too, and give way.

**Test.** `TestStandInsChangeNoSoundRowOfARerunInSilence` has the rule. The whole case was run only by the finder's script.

**Cost.** None.
