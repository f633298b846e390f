# `given` exited with 0 for a forbidden reader

- **Found by:** a model that tested who may read.
- **How it showed:** Other commands exited with 8.
- **Cause:** It compared only the count with the cap.
- **Fix:** It reads the status too, and exits with 8.
- **Test:** `TestEveryRunReportsAForbiddenReaderOfAnyRunEvenADeletedOne`.
