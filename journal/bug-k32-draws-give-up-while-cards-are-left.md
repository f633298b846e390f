# K32: draws from a large deck gave up, and the status blamed the machines

**Found** in the project's own records, and shown by a model that tested small fleets.

**Cause.** A draw from over 1,024 cards tries 64 places, which stay the same until somebody draws.

**Fix.** The status gives that reason, and such an owner is not counted as leaving the work.

**Still so.** The owner does not get those cards. The draw must replay as it did, and once the whole job is in the deck no command changes its size or its count of draws.
Nor can a lot give them out: the kernel refuses a further card to a group that nobody has drawn, so that its first reader is the seed's choice, and the audit checks that.
A narrower window only fills with cards that the owner may not take. A new kind of draw would fail every audit by an earlier release.
It cannot stop a job that has enough owners: the missed cards are under one in fifty, and the rest wait for another owner, whose first draw moves the places.

**Test.** `TestAJobSaysWhenDrawsFromALargeDeckMissTheLastCards`.
