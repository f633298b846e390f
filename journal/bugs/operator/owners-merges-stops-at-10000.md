# The list of merges stopped at 10,000

- **Found by:** a model that followed earlier testers' leads.
- **How it showed:** After 10,050 merges, `owners merges` listed the last 10,000, and said nothing of the rest.
- **Cause:** The reply had no pages, and was cut to fit.
- **Fix:** It has every merge, and [comes in pages](../../replies.md) if it is long. The merges are named a thousand at a time, so the directory's lock is held briefly. The list of hints had the same silent end, and has lost it too.
- **Cost:** The console's Fleet page fetches all merges for its search.
- **Test:** `TestEveryMergeIsListed`.
