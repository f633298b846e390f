# A merge in a running job left a finished slice's results unchecked

- **Found by:** a model that tested the core.
- **How it showed:** One slice had finished, and another had a slow document. Two enrollments were merged. The job finished with results on which that owner had agreed with itself, though it had owners and reads to spare. In one piece they all got a further check.
- **Cause:** Each slice finished by itself, and lost its key. An ended job only reports what a merge finds.
- **Fix:** A slice with nothing left to do is *settled*, and stays open. Once the directory's leader has seen all settled after the same merges, it commits `Finish`, which is refused if there has been another. The feed brings that to each shard ahead of any later merge. So a merge finds every slice open, or all ended.
- **Tests:** `TestResultsOfASettledSliceGetAFurtherCheckAfterAMergeWhileTheOthersRun` and `TestAJobFinishesOnlyAsOfTheLatestMergeAndItsShardIsToldBeforeTheNext`.
- **Cost:** A job in slices ends up to half a second later. Its early slices keep their memory and keys until then, as a job in one piece does, and all are archived at once. A new command and field in the directory, a new field in the feed, and `settled` in a slice's status.
- **Set-ups that this removed:** The script waited for a slice to be finished, and now waits for it to be settled. So do the tests that waited for one slice's archive while the others ran. The test of crashes before a ruling withheld that archive, and now withholds that shard's leader. The restore without logs cancels its job to get archives, and loses the first. The test of a ruling after that archive was lost gave way to one of a cancellation: see [the next find](audit-fails-after-a-slices-archive-is-put-back.md).

| option | why not |
|---|---|
| the leader tells each shard to finish, as it gives rulings | A merge can reach one slice before that and another after it, which is the same bug in a narrower window |
| hold the job, and name the results | They could still get no check |
| open an ended slice again | Its key is destroyed, and its transcript has a signed end |
