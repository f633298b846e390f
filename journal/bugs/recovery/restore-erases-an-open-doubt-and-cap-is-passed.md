# A restore erased an open doubt, and the cap was passed

- **Found by** a model that tested restores.
- **Showed:** After a rollback the honest machines slept, and a doubt held the upload. New owners joined. After a restore on the live store, their watermarks ended the inquest, and one owner got 80 groups under a cap of 60.
- **Cause:** No restore keeps a doubt, and newcomers got full watermarks of the doubted history.
- **Fix:** While a doubt is open, watermarks are interim, as during an inquest. That needs nothing of the backup or the register. A doubt begins and ends with no new version of the register, so ledgers and machines now take another kind at the same version.
- **Tests:** `TestNewcomersCannotSettleADoubtThroughARestore`, and `TestNewcomersAreWitnessesOnceTheirDoubtIsSettled`.
- **Cost:** `open-doubt-holds-reruns-after-a-restore`. To free only the later uploads, the register would have to keep each doubt, and which uploads came before it. That was not built.
- **Wrong guess:** That newcomers could be marked unsure instead. They would then count in no later muster either, which is [an earlier bug](../ledgers/old-doubt-holds-a-later-fleets-jobs.md).
