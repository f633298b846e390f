# An upload begun while all clocks were behind counted as a week old

- **Found by:** a model that read [the fix for clocks that jump](../ledgers/k16.md). It was shown on the directory's state, and not on real processes.
- **Cause:** The calendar counted every recorded hour that is dated after the ticket's, also those seen before it. Once the clocks were set right, the upload was taken for abandoned.
- **Fix:** Only hours recorded after the ticket's count.
- **Second fix:** An hour was recorded once, so a ticket from an hour that came again, after the clocks had gone back by seven to eight days, got that age. It now moves to the calendar's end.
  The same mistake took the ticket with the latest date for the last one, so an upload that was carried on while the clocks were behind aged from its earlier ticket. All of a job's tickets now count, and the youngest decides.
- **Tests:** `TestOnlyHoursThatWereSeenCount`, which had expected the wrong count, and `TestATicketIsNewHoweverFarTheClocksHadGoneBack`.
