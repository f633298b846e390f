# An outage of six days lifted a running job's limit

- **Found by:** a model that compared the promises with those of `c84e5ac0`. That release has the bug too.
- **Cause:** The directory [takes an outage of five days for a smaller fleet](revoked-owners-stop-the-day.md). A day later it ceases to know the owners, and the limit followed.
- **Fix:** A job notes how many owners were known and absent when an outage began. It counts those who lapse, until a day after the outage ends.
- **Not chosen:** No bound in the directory. A fleet that had truly shrunk would then hold every new job.
- **Cost:** If the fleet never comes back, an earlier job that needs more room is held until it is resumed.
- **Test:** `TestAnOutageThatOutlastsTheDirectorysMemoryMovesNoLimit`.
