# Stand-ins changed a rerun's sound rows

**Found by** a model that tested the fix for lost archives. After `finish` on a job whose archive was lost, 20 documents of its `rerun --failed` had the mended function's labels in place of their sound ones, with exit code 0.

**Cause.** A stand-in gave way to any sound row, and not only to those of its own run.

**Fix.** It stands against a later rerun. If the rerun came first and the two differ, the row is `uncertain`.

**Test.** `TestStandInsChangeNoSoundRowOfARerunInSilence`.

**Wrong guess.** That the stand-in should always win. If the first job was cancelled before it ran a group, the rerun's rows are those that were shown, and only the lost results tell the two cases apart.

**Cost.** Such rows give exit code 7 until the archive is back, or `finish` gives them the rerun's labels.
