# An earlier bundle hid a merge

- **Found by:** a model that tested who may read.
- **How it showed:** The first run's bundle was saved before a merge showed that an excluded owner had read it. With the rerun's, which had the merge, it was `verified`.
- **Cause:** Each run was judged only by its own merges.
- **Fix:** The audit gathers the merges of all its bundles. One that a bundle lacks, and that could change its findings, is a *gap*, as is a missing run that could have some. Bundles with a gap and no finding are `partial`.
- **Test:** `TestAMergeBetweenTwoRunsIsNotHiddenByTheEarlierBundle` and `TestBundlesThatCouldHideAForbiddenReaderAreNotVerified`.
- **Cost:** A new verdict, with exit code 7. Applying the later merges to the earlier replay would not do: a transcript does not say which tags a merge left.
