# A rerun in slices barred owners who were merged long before

- **Found by:** a model that tested jobs in slices.
- **How it showed:** Owners had been merged before the upload, and earlier runs had lawfully given them over half the cap. A further rerun was held for good, though its dry run found room.
- **Cause:** A ruling barred every owner who had ever been merged and was over a slice's limit. A rerun's first ruling can come before its limit is set, and then took half the cap.
- **Fix:** It bars only those whom a merge can have put there: owners merged since the upload, who are also over every limit that an earlier run of that slice ended with. Any other is where a single owner may be.
- **Rejected:** Counting only merges since the rerun began. Two owners who were merged between runs could then be dealt past the whole limit in the other slices.
- **Cost:** An earlier run's limit counts only if the directory kept its status, which it does for one with no findings. After a restore every merge counts, since their order is lost.
- **Test:** `TestARulingBarsOnlyThoseWhomAMergePutOverTheLimit`.
