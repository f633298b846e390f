# A kept family was sent under new IDs, once its job had ended unread

**Found by** a model that tried to break [the fix for such jobs](kept-family-sent-after-unread-cancel.md).

**Cause.** Under another ID, a kept text looked like a sent one, and what such a job sent is free again.

**Fix.** A comparison names the rows whose texts were kept, under any ID.

**Test.** `TestAKeptFamilyIsKeptUnderOtherIDsAndByItsName`, `TestDocumentsThatWereKeptAreOnTheList`.
