# Large results make a placer cut its own link

- **Found by:** a model that tested slow lines, slow stores and large transfers.
- **Showed:** After an outage of 30 s a placer closed its link 220 times, and under 1% of the groups were accepted in 75 s.
- **Cause:** It kept 128 MiB of letters, and gave them all to a link that closed at 64 MiB. One deadline covered each whole write.
- **Fix:** Large letters wait while the link has 4 MiB unwritten, and small ones pass them. A request that would not fit is left unread for up to 30 s. A ledger reads no requests while its replies fill the link. Both ends count bytes, and not whole frames, as a sign of life. The job ended in 18 s, with no cut.
- **Test:** `TestLargeLettersWaitWhileTheLinkIsFullAndSmallOnesPassThem`, `TestALinkThatMovesTakesAnyTimeOverItsBacklog`.
- **The same mistake elsewhere:** A link and a machine's socket allowed smaller backlogs than the largest reply. Both limits now follow from that.
