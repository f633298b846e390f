# K16: clocks that were wrong together ended an upload

- **Found by:** the project's own records. A model then wrote a trigger.
- **Showed:** with every server's clock 30 days ahead, an upload that had just broken off was cancelled as "not carried on for a week".
- **Cause:** an upload aged by the middle of the ledgers' clocks.
- **Fix:** the directory records each hour that its leader sees, when it gives a ticket and while an upload waits. An upload is given up only once a week's worth have been seen since its last ticket.
  So a jump counts as one hour, and so does a month switched off. Time before the first record is taken from the date, which matters only for uploads of an earlier release.
- **Test:** `TestAnUploadOutlastsAJumpOfEveryServersClock`, `TestOnlyHoursThatWereSeenCount`.
- **Cost:** one entry of the directory's an hour, while a job is live or an upload has not been submitted.
- **A wrong guess:** that the manual excludes it. It asks only that clocks agree, and those that follow one bad source do.

## A placer whose clock is ahead

- **Showed:** a model set a running placer's clock two days ahead. It refused each new ticket as expired, so `submit` exited with 5, and the status said "whole".
- **Fix:** a ticket has expired only if it also has by the date that a ledger last gave the placer.
- **Test:** `TestAPlacerWhoseClockIsAheadJudgesTicketsByALedgers`.
- Two hours ahead, or two days behind, did no harm. One that starts two days ahead links to no ledger, and the status names it as down.
