# A replaced invitation still joined

- **Found by:** a model that raced the operator's calls.
- **Showed:** An owner's invitation was reissued with success while a machine joined with the old one, for about a fifth of 100 tries.
- **Cause:** `Enroll` named the enrollment and not the token, which was checked only on arrival.
- **Fix:** As for [other calls](call-takes-effect-after-its-token-is-ended.md): the command carries the token's hash.
- **Test:** `TestACommandIsRefusedIfItsTokenHasEndedWhenItApplies`.
