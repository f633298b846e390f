# A restore forgot owners who were asleep, and the next job's limit was lifted

**Found by** a model that tested restores. Six of 24 owners had joined after the backup and were asleep, and the limit was 294 of a cap of 500.

**Cause.** Presence is only in the backup. An account that came from the register counted as never seen.

**Fix.** An owner who joined after the backup stands as those who were there at the backup do: reachable for two minutes, and then seen for a day.

**Not covered.** One who had been gone for over a day at the backup, came back, and is asleep at the restore. That was [mended later](restore-forgets-owners-who-came-back.md).

**Test.** `TestOwnersWhoJoinedAfterABackupAreKnownAfterItsRestore`.

What is left falls under the known issue `restore-forgets-owners-who-came-back`.
