# A ruling that was repeated lost to an abandoned way back

**Found by** the model that made [the fix before](../recovery/abandoned-way-back-is-taken-for-the-later-branch.md), as what that left. An owner was suspended, reinstated on a way back that was given up, and suspended again on the upgraded ledgers. After a restore she was active.

**Cause.** A command that changed nothing renewed its ruling only if that was older than the life. But an earlier release can rule in the middle of a life.

**Fix.** Every repeat of a standing or a quota takes a new version (`renews` in `directory/life.go`). A replay does not, since it has not seen the version that it made.

**Tests.** `TestARepeatedRulingWinsOverAnAbandonedWayBack`, `TestARepeatedRulingIsRenewedOnceHoweverOftenItIsReplayed`.

**Cost.** A repeat waits for the store and the shards, as a change does, and so exits with 5 while one of them is down.

**Left.** A repeat on `7781b03` itself. That release stores the same bytes with it and without it, so no fix is possible. Upgrading before the restore renews all that is in force.
`TestKnownARulingThatTheEarlierReleaseOnlyRepeatedLosesToTheAbandonedUpgrade` is expected to fail.
