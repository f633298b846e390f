# A model that changes in silence between two checks (narrowed)

- **Found by** the model that made workers [check their models again](../models/silently-changed-model-gives-results-for-good.md).
- **Showed:** A bit that changed during a task reached results until the next job, or for an hour.
- **Cause:** The file was read only before tasks, and seldom, since that dropped its sandboxes.
- **Narrowed:** It is now also read before a result or a saved document counts, while it stays in use, in up to 1% of the time. So the gap is 5 s for 50 MB, and about 8 minutes for 5 GB. A change that is found voids the work in hand.
- **Test:** `TestWorkThatTookLongerThanReadingItsDataStandsOnlyIfThatIsRight`. `TestASilentChangeReachesNoResult` is still expected to fail.
- **Cost:** Up to 1% of the time, and one result in each gap waits for the reading.
- **Why it stays open:** Only a reading after each result would close the gap, and that takes seconds for a large model, which is longer than many tasks. Even that misses a change that is gone by then. A private copy would double the memory, and could change too. Such a result is no worse than a cheat's, which other owners refute.
