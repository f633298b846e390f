# An attachment that was named by a key such as `7` was parted from its mail

**Found by** a model that fixed connectors.

**Cause.** Such keys were passed over, as places in a list or names of fields.

**Fix.** Places and fields recur, and an attachment has one parent. So the keys count unless another row has one of them, or they include `0` or `1`.

**Test.** `TestAFamilyColumnMustAgreeWithListsOfAttachments`. It had called a lone key `7` a place. That case now expects the refusal, and two others have real places.

**Still open** for those exceptions, which are the same bytes as a list.
