# Quoted mails got a second budget

**Found by** a model that tested the customer's commands, in two ways: with another stamp on each page, and with a prompt that had each row's subject.

**How it showed.** `--only-new` sent the 200 quoted mails of 300 again, and an owner read 184 under a cap of 150.

**Cause.** A phrase that two texts have was boilerplate, so a quoted mail had no runs. [Knowing Bates numbers by their shape](restamped-threads-get-a-second-budget.md) had covered only one form of that.

**Fix.** Such a mail has *quoted* runs, from the part that fewest others share. They count for a row of about its length, once eight other texts have surely come back changed. Without that, each new mail under a known sender's disclaimer would count as sent.

**Missed at first.** A page's stamp within a quotation looks like text of a mail's own, and its runs were chosen there. In an export beyond the sample, two mails that chose one run had one entry in the search, and 143 of 4,000 looked new. And a few copies of kept threads were sent, so two quoted runs are now enough for a kept text.

**Test.** `TestQuotedMailsAreKnownWhateverTheirEndorsementsAndFields`, `TestThreadsThatTheSampleMissesAreKnown`, `TestACopyOfOneQuotedMailThatWasKeptIsKnown`, `TestAFewSendersDisclaimersMakeNoNewMailKnown`.

**Cost.** With the fixes for families and escapes, a submit of 100,000 mails in threads took 17 s of processor time, against 13. In a batch that also has eight changed copies, a new short mail under a rare disclaimer can count as known, and so run on the customer's machine. If a kept mail had that disclaimer and little else, no changed copies are needed for that.

**Still open.** Of 6,000 restamped mails of 60 words, in threads of six, 5 to 17 looked new. So does a quoted mail that was sent, if it comes back changed among fewer than eight.
