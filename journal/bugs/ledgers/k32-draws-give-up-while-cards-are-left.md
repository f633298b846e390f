# K32: draws from a large deck gave up, and the status blamed the machines

**Found** in the project's own records, and shown by a model that tested small fleets.

**Cause.** A draw from over 1,024 cards tries 64 places, which stay the same until somebody draws.

**Fix.** The status gives that reason, and such an owner is not counted as leaving the work.

**Still so.** The owner does not get those cards. The draw must replay as it did, and once the whole job is in the deck no command changes its size or its count of draws.
Nor can a lot give them out: the kernel refuses a further card to a group that nobody has drawn, so that its first reader is the seed's choice, and the audit checks that.
A narrower window only fills with cards that the owner may not take. A new kind of draw would fail every audit by an earlier release.

**Why no policy can mend it.** Take two owners, one of them away, and 2,000 groups. Before the other's last draw every group is in the window, and the deck has the absent owner's 2,000 cards and one more card of the last group.
The draw tries 64 of those 2,001 places, of which two will do, so it succeeds for about one seed in sixteen. A failure changes nothing. Only a draw, a new group or a verdict changes the deck, and none is left but to give a group up.
Holding groups back to move the places ends in the same state. So only a new kind of draw would do, and customers' audits by `7781b03` would report each as a forgery, which is worse than the wait.

**What it costs.** It cannot stop a job that has enough owners: the missed cards are under one in fifty, and the rest wait for another owner, whose first draw moves the places.

**Test.** `TestAJobSaysWhenDrawsFromALargeDeckMissTheLastCards`.

## Fixed

A new kind of offer, `Searched`, goes on probing where the draw gives up, and ends with a pass over the deck. Old entries mean what they did.
The forgery was a wrong guess: an earlier audit asks to be upgraded at any `Open` with a higher version. So the kernel records one before just those cards, and all other jobs' transcripts are unchanged.
The tests are `TestAnOwnerGetsItsLastCardsOfALargeDeckThoughNobodyElseDraws` and `TestCardsThatTookASearchPassOnlyIfTheRecordSaysSo`.
