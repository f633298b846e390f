# An attachment that was named by a key such as `7` was parted from its mail

**Found by** a model that fixed connectors.

**Cause.** Such keys were passed over, as places in a list or names of fields.

**Fix.** Places and fields recur, and an attachment has one parent. So the keys count unless another row has one of them, or they include `0` or `1`.

**A regression,** which a model that tested the fix found: a helpdesk that numbers attachments apart was refused if one had a ticket's number. Numbers now count only if half of them are in their rows' families.

**Test.** `TestAFamilyColumnMustAgreeWithListsOfAttachments`.

**Still open** for those exceptions, which are the same bytes as a list.
