# An unrelated matter's mails counted as sent, for their senders' signatures

**Found by** a model that tested the customer's commands. Of 10,000 new mails by the same 1,000 people, up to 24 were said to have been sent. It was a regression of [quoted runs](bug-quoted-mails-get-a-second-budget.md).

**Cause.** The sample misses most signatures of such an export, so both runs of a mail can lie in one. A run that several mails chose used to be dropped. As a quoted run it made a sure clue together with the other.

**Fix, in part.** Two runs are sure only if neither is quoted. In the test, 437 false finds of 9,000 became 1.

**Tests.** `TestARunThatSeveralMailsChoseIsNoSureSignOfOne`, and `TestKnownIssueARareSignatureCanMakeANewMailKnown`, which is expected to fail.

**Cost.** A sent mail with one quoted run, if nothing but its runs is left, needs eight others to come back changed, as one with two does.

**Still open.** Two runs in a signature that at most two mails chose look like any mail's own. The finder's second matter is still refused, for 5 mails. The last release refused it in one run of nine. No further fix was tried.
