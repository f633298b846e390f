# Lists of attachments went unseen among strings, or in a struct

**Found by** a model that tested the fixes to connectors. An attachment was labelled without its mail.

**Cause.** The Python client dropped lists that stood among strings, and only a line's own keys were checked against its family.

**Fix.** Such a column stays one of lists, and members are checked as keys are.

**Test.** `test_lists_among_strings_stay_lists` and `TestAFamilyColumnMustAgreeWithListsOfAttachments`.
