# A minute ended a muster that had heard one owner

- **Found by** a model that tested restores.
- **Showed:** After a rollback, an owner whose stamps went back too had up to 144 groups under a cap of 100, since the others came 80 s late.
- **Cause:** `Count.Over` took time for evidence. Owners who enrolled after the start counted too.
- **Fix:** The minute now only raises a doubt in the directory's log. That holds each earlier upload, its reruns and any repeated submit, while shards deal new uploads and go on calling for stamps. A job goes on once every shard has heard enough of the earlier owners, or the operator vouches. The doubt outlasts elections and further starts.
- **Test:** `TestNoTimeOrNewcomerFreesAnUploadThatALostHistoryMayHaveRun`, `TestTheOperatorEndsTheWaitForAFleetThatHasGone`, and `TIMER` in `model/stamps.pml`. `TestNoCheatOrPlacerCutsTheMinuteShort` demanded the timer, and was replaced.
- **Cost:** A running job whose fleet has gone waits for the operator after a cold start. The link protocol is 5.
- **Left:** `rollback-that-no-witness-saw` and `placer-voids-stamps` in the known issues.
