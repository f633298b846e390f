# A ruling that lacked a slice's archive failed an honest cluster's audit

- **Found by:** a model that tested the core.
- **How it showed:** A finished slice's archive was lost while the job ran, owners were merged, and the archive was put back. The audit then failed for good.
- **Cause:** The ruling barred every merged owner who might have read that slice, with only the other slices' groups as its total. The audit demands the whole total.
- **Fix:** [Slices finish together](finished-slice-gets-no-further-check.md), so the script's set-up is gone: it waits in vain for one to be archived. The others can now outlive a slice only while a finish or a cancellation is on its way. A lost archive is taken for whichever of those the directory's record shows, and no ruling is made without a slice. The rule that barred on suspicion is deleted.
- **Test:** `TestACancellationEndsTheLastSliceThoughTheOthersArchivesAreLostAfterAMerge`.
- **Cost:** None.
