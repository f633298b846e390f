# Replies that quote a kept mail without its signature were sent

**Found by** a model that tested budgets: three replies quoted a kept family's mail without its signature of 40 words, and all were sent.

**Cause.** Only copies of a whole text were sought. Words that three rows share counted as boilerplate unless each had seven eighths of the kept text,
which is what stops a kept mail's disclaimer from keeping all of its firm's mail.

**Fix, in part.** A count cannot tell a quotation from a disclaimer, and a place can. A mail opens with its own words, so the first 96 letters after its header are sought in every row.
A row stays if it has them after a quoted header, a line such as `Ann wrote:` or a `>`, or has half of the mail and not its end. They are boilerplate if three other texts have them
in any other way, or over 32 quote them. A later batch with `--only-new` left the kept mail out before it looked for copies, and now looks first.

**Measured** on 4,028 real mails of the SpamAssassin public corpus, with each tenth kept in turn. A reply counts if its headers name a kept mail, and it has 96 letters of that mail's first half.

| | before | after |
|---|---|---|
| replies that are sent | 384 | 201 |
| other rows that are kept | 2,299 | 2,619 |
| those that share neither subject nor references with the kept mail | 239 | 247 |

Judged by a model from their subjects and openings, one of the eight is unrelated: its sender's signature opened a kept forward.

**Wrong guess.** The first rule took an opening for boilerplate only if most rows had it unquoted. A banner that opens outside mail is quoted more often than not, so that would have kept any number of rows.

**Still open.** A quotation from a mail's middle, as on those mailing lists, has no place to go by. A later batch that lacks the kept mail has only the list, and a hash of the opening would change its format.

**Tests.** `TestRepliesThatQuoteAKeptMailWithoutItsSignatureAreKept`, `TestBoilerplateThatOpensAKeptMailKeepsNoOtherMail` and `TestRepliesToAKeptMailStayInItsBatchAndInALaterOneThatHasIt`.
`TestKnownIssueRepliesThatQuotePartOfAKeptMailAreSent` now has the open cases.

**Cost.** A fourth pass over an input that has a kept family, which adds three tenths to the search for copies. A later batch that repeats that family now makes the search too.
An upload that an earlier release left unfinished no longer fits its input if it was to send such a reply.
