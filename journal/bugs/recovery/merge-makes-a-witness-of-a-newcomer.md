# A merge made a witness of a newcomer

- **Found by** a model that tested the operator's tools, as a lead from the code.
- **Showed:** After a rollback of ledgers and store, two newcomers were merged with the two earlier owners, who were away. The muster ended, and a finished job was dealt again.
- **Cause:** The muster asked whether an owner's lowest enrollment was new. A newcomer with a higher number then answered for the earlier owner. One with a lower number, from an unused invitation, took that owner out of the count, and at zero nobody was awaited.
- **Fix:** It goes by enrollments, as a doubt does. An owner is awaited if any of its enrollments was known before the start, and only those answer for it. An enrollment must itself be known, which covers one that answers before the feed has named it as new.
- **Test:** `TestAMergeMakesNoRespondentOfANewcomer`, in both orders, and `model/witnesses.pml`.
- **Cost:** An owner whose only running machines joined after the start no longer shortens the wait. `TestWhatEachReleaseStoredOpensWhole` had relied on that: eight of its eleven owners return under new, merged invitations. Its operator now vouches, as the manual says for a fleet that has gone, and its checks are the same. `TestAnUpgradeWithTheSameFleetNeedsNoVouch` shows that the release's own machines end the wait.
