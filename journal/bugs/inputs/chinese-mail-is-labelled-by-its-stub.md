# A mail in Chinese was labelled by its stub

A model that tested clients found this before any release had it. The function got only a mailer's stock line, "please use an HTML compatible email viewer", and not the 500 letters of the HTML body.

**Cause.** The alternative with most words won, and words were counted by spaces.

**Fix.** Each letter of a script without spaces counts as a word. A short answer in any language loses to such a line too, so the last alternative, which mail programs show, is also kept unless the fullest has three quarters of its first 64 words.

Taking only the last was rejected, since the HTML is sometimes the stub. A mail whose alternatives differ now has both, so a stub may follow a short body.

The test is `TestAStubNeverStandsForAMailsBody`.
