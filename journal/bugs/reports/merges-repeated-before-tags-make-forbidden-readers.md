# The manual's order after a restore made lawful readers forbidden

- **Found by** a model that tested restores.
- **Showed:** After `restore --register-lost`, the operator repeated a merge and then gave the tags again. An ended job reported a forbidden reader for good, though that owner had the tag at every key.
- **Cause:** The merge judged earlier jobs by the tags of its own time, which the restore had taken.
- **Fix:** That of [retired tags](retired-tag-makes-a-forbidden-reader.md), in `63bcba96`. What is left is `tag-taken-mid-job-makes-a-forbidden-reader`.
- **Test:** `TestTagsThatARestoreTakesMakeNoFinding`.
