# A parent's ID within a struct was ignored

**Found by** a model that tested the earlier fixes. An attachment with only `meta.parent_id` was labelled apart.

**Cause.** Members were searched for relatives, which leave out the usual names of family columns.

**Fix.** A member with such a name is checked too: one for a parent or an attachment must name no document of another family, and any other is weighed as a column is.

**Test.** `TestAMemberOfAnObjectIsCheckedAgainstTheFamilyColumn`.
