# A restore took the tags of an owner who was invited twice

- **Found by** a model that tested the operator's tools.
- **Showed:** A clean job had a forbidden reader after the restore.
- **Cause:** The earlier namesake got the later one's standing and quota, and not its tags, before the two were merged.
- **Fix:** It gets the tags too.
- **Test:** `TestEveryFieldOfAnAccountFollowsTheRulesOfARestore`, which fails for any new field that has no rule.
