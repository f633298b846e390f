# A page asked a console that had stopped

**Found by** CI. In `APhoneShowsEverythingOverTLS`, Chromium complained that its connection for `/still-so` was refused.

**Cause.** The test was wrong. Its console stops with the test's context, and its browsers only in the cleanups that follow. Every page now asks the console each five seconds, and one did so in between.
That is from the code and the one failure, which was not reproduced.

**Fix.** A browser's complaints count until the test's context ends. All that the test itself does comes before that.
