# An upload begun while all clocks were behind counted as a week old

- **Found by:** a model that read [the fix for clocks that jump](bug-k16.md). It was shown on the directory's state, and not on real processes.
- **Cause:** The calendar counted every recorded hour that is dated after the ticket's, also those seen before it. Once the clocks were set right, the upload was taken for abandoned.
- **Fix:** Only hours recorded after the ticket's count.
- **Still open:** An hour is recorded once. If the clocks go back to one that the calendar still has, between seven and eight days of work ago, the ticket gets that age.
- **Tests:** `TestOnlyHoursThatWereSeenCount`, which had expected the wrong count, and `TestKnownAnHourThatIsSeenAgainIsAsOldAsWhenItWasFirstSeen`, expected to fail.
