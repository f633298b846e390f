# `real-fleet` spent more reads, and its placers more memory (the reads are open)

- **Found by:** a model that [timed the fixes](cost-of-the-fixes.md).
- **Reads.** A fifth of the fleet showed nothing. With half of it and a log of each copy, the two worst jobs were those of a shard whose lead had moved.
  Leads follow the load, which is uneven once the first jobs have ended. In its first half second the new leader copied the last combines, of up to 64 reads each, on its guess that each inherited attempt had 8 s of queue.
  `c84e5ac0` has the same rules, so it is a matter of when the lead moves.
- **Fix:** A new leader copies nothing on an estimate until its machine's word is due. In a large job, combines that no machine has told of have only the share for guesses.
- **That was not the regression.** The full drill still [fails in three runs of three](cost-of-the-fixes.md#after-the-fixes-to-flow), in one of which no lead moved. Two or three jobs pass 4.02, and total grants are as the release's, so the excess is likely in combines.
  Log copies, redraws and splits of combines at full size next. Neither a fifth nor a half of the fleet passed 4.014.
- **Memory.** A heap profile at the peak had 164 of 233 MB in relayed calls: parts of lists of sent documents, which have grown by half, from all submits at once.
- **Fix:** A placer reads 32 MiB of large calls at a time. A turn lasts a second at most, and no call waits over five.
- **Cost:** On a saturated host, with 24 MiB, thirty submits through one placer opened after 15 s, where the release's took 6.
- **Wrong guess:** That the changes to placers' queues took the memory.
- **Tests:** `TestANewLeaderCopiesNoAttemptBeforeItsMachineCouldTellOfIt` and `TestPartsOfListsAreReadAFewAtATimeAndSlowOnesHoldUpNone`.
