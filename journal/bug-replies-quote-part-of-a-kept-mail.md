# Replies that quote a kept mail without its signature are sent

**Found by** a model that tested budgets: three replies quoted a kept family's mail without its signature of 40 words, and all were sent.

**Measured** on one mail of each length. With a body of 30 words, no reply is kept. With 100, one reply is, and none of three. With 300, all are.

**Likely cause.** Words that three rows share count as boilerplate, unless each row has seven eighths of the kept text.

**Not fixed,** and no fix was tried. That bound is what stops a kept mail's disclaimer from keeping all of its firm's mail, and there was no time to test another.

**Test.** `TestKnownIssueRepliesThatQuotePartOfAKeptMailAreSent`, which is expected to fail.
