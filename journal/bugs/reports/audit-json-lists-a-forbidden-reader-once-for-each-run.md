# The audit's JSON listed a forbidden reader for each run

- **Found by:** a model that tested who may read.
- **How it showed:** One owner was there twice, with 60 and 50 of its 89 groups.
- **Cause:** Only the text joined the runs' findings.
- **Fix:** `sumUp` joins them. The hostile policy's test had demanded the sum of the runs' entries, and now compares each owner's groups.
- **Test:** `TestBundlesThatCouldHideAForbiddenReaderAreNotVerified`.
