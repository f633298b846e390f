# A worker whose line has slowed sends one letter for ever

- **Found by:** a model that tested slow lines, slow stores and large transfers.
- **Showed:** A result of 1 MB had not arrived after 240 s at 128 kbit/s.
- **Cause:** A write had 30 s, the ping waited behind it, and each new connection began the same letter again.
- **Fix:** The placer says each second that a frame is still arriving, in a new optional frame. The worker writes outside its lock and with no deadline. A letter that crawled is cut up after its connection ends, or after 75 s. The result arrived in 63 s, on one connection.
- **Test:** `TestALargeResultArrivesOverALineThatHasSlowed`.
- **Cost:** Each write takes a goroutine.
