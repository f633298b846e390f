# A store that pauses while it joins parts keeps results back

- **Found by:** a model that tested slow lines, slow stores and large transfers.
- **Showed:** An archive was begun four times in 150 s.
- **Cause:** The time for joining ended with the answer's status, which such a store sends first.
- **Fix:** Each pause in the answer's body has that time too.
- **Test:** `TestAStoreThatSendsItsStatusFirstStillHasTimeToJoinTheParts`.
- **Script:** A small archive no longer goes in parts. The port in `scripts/bugs/flow` has one of 18 MB, and shows the bug on `c84e5ac0`. So has that of `slow-assembly-blocks-results` in `scripts/bugs/cluster`, which shows its bug on `73d01d6`.
