# Scrapes after a merge blocked another customer's results

- **Found by:** a model that tested who may read.
- **How it showed:** With findings in 30 ended jobs, another customer's `results` exited with 5.
- **Cause:** Each scrape put all those archives in the one line for memory, where they stayed after it had left.
- **Fix:** Their statuses are kept. Only one cacheful of such loads is in the line at a time, and the rest leave with their callers.
- **Test:** `TestAListOfManyJobsKeepsNoDownloadWaiting`.
