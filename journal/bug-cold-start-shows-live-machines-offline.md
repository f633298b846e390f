# A cold start shows live machines as offline

- **Found by** a model that tested reports.
- **Showed:** Four live workers were unknown at 0.4 s, offline at 1.5 s, and online at 10.6 s.
- **Steps:** Restart all ledgers under running workers, and repeat `machines list`.
- **Cause, by reading:** After a second, `presence/hearsay.go` keeps the leader's own empty list, and `Unsure` holds only while there is no list. The same line overwrites a re-elected leader's earlier list, which was not tried.
- **Open.** It was found too late for a fix to be tried.
- **Test:** `TestNoLiveMachineIsShownOfflineAfterAColdStart`, which is expected to fail.
