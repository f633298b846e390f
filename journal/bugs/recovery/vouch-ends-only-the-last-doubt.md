# `cluster vouch` ended only the last doubt

- **Found by** a model that tested restores.
- **Showed:** After two cold starts with too few owners and different fleets, `cluster vouch` exited with 0, and a rerun from before the first still waited. Nothing could free it.
- **Cause:** [Each start got a doubt of its own](../ledgers/old-doubt-holds-a-later-fleets-jobs.md), and the command cleared only the last.
- **Fix:** It clears the former ones too.
- **Test:** `TestTheOperatorsWordEndsEveryDoubt`.
