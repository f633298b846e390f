# An owner who was invited again in another case came back as two

**Found by** a model that tested restores. She was given 117 of 200 documents, whose cap was 100.

**Cause.** A restore looked for a namesake by the exact name, and `invite` by the folded one.

**Fix.** `directory/namesakes.go` settles names once the whole register is read. It goes by the folded name, but leaves apart those that stood side by side under a release that allowed it.

**Test.** `TestAnOwnerWhoIsInvitedAgainUnderALikeNameIsOneOwnerWithOneStanding`, `TestOwnersWhoseLikeNamesStoodSideBySideStayApart`.
