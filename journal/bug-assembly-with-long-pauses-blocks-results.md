# A store that pauses while it joins parts keeps results back

- **Found by:** a model that tested slow lines, slow stores and large transfers.
- **Showed:** An archive was begun four times in 150 s.
- **Cause:** The time for joining ended with the answer's status, which such a store sends first.
- **Fix:** Each pause in the answer's body has that time too.
- **Test:** `TestAStoreThatSendsItsStatusFirstStillHasTimeToJoinTheParts`.
