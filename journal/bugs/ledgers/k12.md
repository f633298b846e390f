# K12: a flipped bit in a log's last frame is taken for a torn write (no promise broken)

- **Found by:** the project's own records. A model then wrote a trigger.
- **Showed:** the replica drops that frame, and a confirmed command with it.
- **Why it is no bug:** that makes an old disk, for which the promise is that it catches up before it votes or answers, and that ledgers serve nothing while no log reaches the mark.
  With only that disk and a lagging one, the group confirms nothing. Once the third is back, all three have every confirmed command.
- **Test:** `TestAFlippedBitInTheLastFrameLosesNoConfirmedCommand`, and `TestEveryFlippedBitIsNoticedOrCostsOnlyTheLastWrite` for each bit.
- **Cost:** service waits for the other disk that has the entry. If that is lost too, most disks have failed, and it takes a restore.
