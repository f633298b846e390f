# An unrelated matter's mails counted as sent, for their senders' signatures

**Found by** a model that tested the customer's commands. Of 10,000 new mails by the same 1,000 people, up to 24 were said to have been sent. It was a regression of [quoted runs](quoted-mails-get-a-second-budget.md).

**Cause.** The sample misses most signatures of such an export, so both runs of a mail can lie in one. A run that several mails chose used to be dropped. As a quoted run it made a sure clue together with the other.

**Fix, in part.** Two runs are sure only if neither is quoted. In the test, 437 false finds of 9,000 became 1.
That left about 250 of the finder's 5,000 contracts, which share standard clauses, and had 1,200 or more before. So two runs are also no sure clue if three different rows of about that length have them, unless the text was kept as a secret. 2 to 5 are left.

**Tests.** `TestARunThatSeveralMailsChoseIsNoSureSignOfOne`, `TestStandardClausesThatTheSampleMissesMakeFewNewContractsKnown`, and `TestKnownIssueARareSignatureCanMakeANewMailKnown`, which is expected to fail.

**Cost.** A sent mail with one quoted run, if nothing but its runs is left, needs eight others to come back changed, as one with two does. So does a text that comes back under new IDs with three different edits: `TestKnownIssueThreeDraftsOfOneTextLookNew`. The last release knew neither.

**Still open.** Two runs in a signature that at most two mails chose look like any mail's own. The finder's mails were still refused in one run of three, and the contracts in all. Eight such finds let weaker clues count, so a larger export may have many. To ask for more than eight would give some changed exports a second budget.
