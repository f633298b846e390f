# A copy on a very slow line was sent twice, or cut

**Found by** the model that fixed [its ping](../scheduler/copy-on-a-slow-line-is-cut-by-its-ping.md). In the simulator, a copy at 48 kbit/s failed with "client connection lost".

**Cause.** The sender saw only its own buffers. It took each pause for a sick taker, and its connection heard nothing for seconds.

**Fix.** The taker gives interim answers while it waits for the line, for up to 2 s a frame, and frames have 8 KiB.

**Test.** `TestACopyCrossesAVerySlowLineOnce`.

**Cost.** Four times as many frames, which was not measured. A copy that takes over 30 s is still offered to a second ledger, on purpose.

**Wrong guess.** To let the taker's first word stand for 3 s. One whose disk hangs would then have delayed every other write by as much.
