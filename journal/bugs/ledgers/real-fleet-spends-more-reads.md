# `real-fleet` spent more reads, and its placers more memory

- **Found by:** a model that [timed the fixes](../../cost-of-the-fixes.md).
- **Reads.** A fifth of the fleet showed nothing. With half of it and a log of each copy, the two worst jobs were those of a shard whose lead had moved.
  Leads follow the load, which is uneven once the first jobs have ended. In its first half second the new leader copied the last combines, of up to 64 reads each, on its guess that each inherited attempt had 8 s of queue.
  `c84e5ac0` has the same rules, so it is a matter of when the lead moves.
- **Fix:** A new leader copies nothing on an estimate until its machine's word is due. In a large job, combines that no machine has told of have only the share for guesses.
- **That was not the regression.** The full drill still [fails in three runs of three](../../cost-of-the-fixes.md#after-the-fixes-to-flow), in one of which no lead moved. Two or three jobs pass 4.02, and total grants are as the release's, so the excess is likely in combines.
  Log copies, redraws and splits of combines at full size next. Neither a fifth nor a half of the fleet passed 4.014.
- **Memory.** A heap profile at the peak had 164 of 233 MB in relayed calls: parts of lists of sent documents, which have grown by half, from all submits at once.
- **Fix:** A placer reads 32 MiB of large calls at a time. A turn lasts a second at most, and no call waits over five.
- **Cost:** On a saturated host, with 24 MiB, thirty submits through one placer opened after 15 s, where the release's took 6.
- **Wrong guess:** That the changes to placers' queues took the memory.
- **Tests:** `TestANewLeaderCopiesNoAttemptBeforeItsMachineCouldTellOfIt` and `TestPartsOfListsAreReadAFewAtATimeAndSlowOnesHoldUpNone`.

## The reads

- **Showed:** A log of each copy at full size had no `disowned` ones. The jobs over 4.02 had copied their last combines, 64 reads each. In the worst, of 4.030 and 4.050, the job had ended early, while the fleet was busy with the others.
- **Cause:** Any gain is enough to copy a job's last tasks, and they may take the share for slow machines, which is 15,000 reads. They are up to an eighth as many as the owners, so smaller fleets hid it: here 1,875 groups, or 58 combines.
  A new leader makes it worse, since its guess of 8 s of queue stands even when the machine has begun. `c84e5ac0` has the same rules and failed one run of six. Why later commits failed more often was not found.
- **Fix:** A large job stops copying for small gains at a read for every 64 groups. Attempts that are away, or would hold it up for long, are copied as before.
- **Wrong guess:** That it was enough to give combines only the share for guesses. Groups alone took up to 1,141 of the 1,200 reads that the drill allows, so the bound covers both.
- **Tests:** `internal/policy/last_combines_test.go`. Without the fix its fleet reads 4.026 times a group, and with it 4.013.
- **Cost:** None that the drill shows. On the simulated fleet, a job whose leader changed as it ended took 5 s longer.

`capline drill drills/real-fleet.json`, in turn on 32 idle cores, with a line logged for each copy:

| | before, `a5a68157` | after, `703d5822` |
|---|---|---|
| reads a group in the worst job | **4.030**, 4.011, **4.050** | 4.014, 4.0199, 4.015 |
| seconds | 224, 224, 225 | 225, 224, 228 |
| the servers' CPU, s | 423, 379, 387 | 395, 403, 393 |

The job of 4.0199 made 278 more reads than its copies were charged. A copied combine that few can afford is cut up, and its parts need both readers again. The simulated fleet shows that, and it is the likely cause here.
So the bound now counts such a copy twice. That came after these runs. With it, `dce0a3de` [passed three runs of three](../../cost-of-the-fixes.md#after-the-fix-to-the-reads), at 4.015, 4.011 and 4.014. In turn with those, `c84e5ac0` failed one, at 4.032.
