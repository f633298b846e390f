# A dry run missed a forbidden reader and a hold

- **Found by:** a model that tested who may read.
- **How it showed:** It said "within the cap" of a second merge of a forbidden reader that had been tagged since. The merge held the job.
- **Cause:** The dry run went by today's tags alone.
- **Fix:** `PreviewMerge` asks `Readers.Judge` and `AddOverrun`, as the merge does, and says whether the job would be held.
- **Test:** `TestADryRunGoesByWhatEachRunGaveAndHasFound`. The seeded test, at its one usual seed, passed with the old rule put back.
