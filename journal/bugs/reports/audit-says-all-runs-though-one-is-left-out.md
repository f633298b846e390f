# The audit said "all runs" with one left out

- **Found by:** a model that tested who may read.
- **How it showed:** A rerun that was cancelled at once was audited with the first bundle and not the second, in which the cap was passed. It was `verified`.
- **Cause:** A rerun names the run before it only as it inherits, so nothing checked the chain.
- **Fix:** Such a chain is never whole. The conclusion names the run that it counts, and the verdict is `partial`.
- **Test:** `TestARerunThatNeverInheritedDoesNotVouchForAllRuns`.
- **Cost:** Such a bundle is `partial` even with every earlier one.
