# Attachments in an object keyed by ID went unseen

**Found** from a lead of a model that tested this round's fixes. `"attachments": {"A2": {...}}` parted `A2` from its mail with no word, and `{"A9": "a text"}` got no label.

**Cause.** Only an object's values were searched for IDs, and only the usual keys for texts.

**Fix.** Its own keys count too, if they have a digit or a dot. Bare numbers do not, since pandas and PHP write a list's places so.

**Test.** `TestAFamilyColumnMustAgreeWithListsOfAttachments`.
