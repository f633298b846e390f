# A count of attachments was taken for a document's ID

**Found by** a model that tested the customer's commands. An export with IDs from 1, and `2` or `0` under `Attachments`, was refused. The last release reads it.

**Cause.** Only some headings were known to hold counts. Under any other, one number that was an ID was enough.

**Fix.** An ID belongs with one family. A column's numbers are no IDs if over three quarters of them recur in three families or more.
Rows that are alone in their families do not count, since attachments that were parted from a mail all name it.

**Test.** `TestACountOfAttachmentsIsNoDocumentsID`, which also has three columns that must still be refused.

**Cost.** A column in which nearly every mail names only one shared attachment passes for a count, unless its heading says that it has IDs, as `AttachmentIDs` does. A model that tested the fix found that case. The next found that `attachment_idx` then passed for such a heading, so it must now end there. Places under `attachment_id` are still refused. Numbers that seldom recur, such as sizes, are still refused under a heading that does not say so.
