# A restore forgot an owner who had come back since the backup

**Found by** the model that made [the fix before](restore-forgets-sleeping-owners-and-lifts-limit.md), as what that left. One who had been gone for over a day at the backup, came back, and was asleep at the restore did not count toward the next job's limit.

**Cause.** The register had no word of who is absent.

**Fix.** An owner's fact says whether it is absent, and as of which version. It is saved when an owner is given up or comes back, and not when one sleeps or wakes. A restore takes the latest word, and each life renews its own.

**Not chosen.** Saving only returns. After an old backup that counts everyone who has been there since, and jobs would wait for more owners than there ever were at once.

**Tests.** `TestARestoreCountsAsSeenJustTheOwnersWhoWereLastSo`, which is seeded, `TestAnOwnerWhoOnlySleepsAndWakesGivesTheRegisterNothing` and `TestAnAbandonedUpgradeMakesNobodyAbsentWhomTheWayBackHasSeen`.

**Cost.** A small piece of the register when an owner has been gone for a day, and when it is back. Nobody waits for it. Each owner's fact is about 30 bytes longer.

**Left.** `7781b03` saved no such word, so where that ran last the backup decides, as before. `TestKnownARestoreForgetsAnOwnerWhoCameBackUnderAnEarlierRelease` is expected to fail.
