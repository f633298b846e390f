# A cold start shows live machines as offline

- **Found by** a model that tested reports.
- **Showed:** Four live workers were unknown at 0.4 s, offline at 1.5 s, and online at 10.6 s.
- **Steps:** Restart all ledgers under running workers, and repeat `machines list`.
- **Cause, by reading:** After a second, `presence/hearsay.go` keeps the leader's own empty list, and `Unsure` holds only while there is no list. The same line overwrites a re-elected leader's earlier list, as a simulated partition then showed.
- **Fix:** Lists are kept by leader and tenure. A list says whether its leader had listened for a whole `lost_after`, and a young leader is unsure until it has such a list.
- **Test:** `TestNoLiveMachineIsShownOfflineAfterAColdStart` and `TestMachinesStayOnlineWhenTheSameLeaderIsElectedAgain`.
- **Cost:** After a cold start, a machine that is off is unknown for two minutes. A ledger that restarts has lost the lists that it was told, so if it leads at once, it shows some machines as unknown.
