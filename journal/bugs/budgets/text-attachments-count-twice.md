# Text attachments counted twice

**Found by** a model that tested native files with matters. Twenty texts went out in six near copies each, attached as plain text to extracted mails, and came again with new Bates numbers on new mails. Of the 120, 30 were known, where all loose ones were. The rest would have had a second budget.

**Cause.** An extracted mail is known by its source too, and the source repeats each attachment that is not in base64. Three counts took the two for different texts: the sample of boilerplate, the rarity of runs, and the crowd around a listed text. So five copies passed the limit of eight.

**Options.**

- Count a mail and all its attachments as one text, as a raw mail is. Then fifty invoices in one mail would show no form, and the next fifty would count as sent. Not built.
- Count no source. Then no header would be boilerplate. Not built.
- Let a mail stand for the first attachment that has the same phrase or run. That mends the first two counts. Restamped copies were then known, but of 16 edited ones among new mail only 3 to 5.
- Also count the crowd in rows' own texts apart from that in their other forms, and take the larger. Then all 16 were known. Chosen.

**Not measured.** No corpus of the recall table has extracted mail with its sources, so that table neither shows the fault nor any new false alarm.

**Test.** `TestAnAttachmentThatItsMailsSourceRepeatsIsKnownAsAnyOther`.
