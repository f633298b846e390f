# A kept family's new members were sent if a nested attachment came first

**Found by** a model that tested the release, while the others were being fixed.

**How it showed.** Ten more attachments of a kept mail went to two owners.

**Cause.** The folder named the family by its first filled cell, which was an inner archive's ID.

**Fix.** The list has every member's cell and ID, as for [a number that was a float](kept-familys-new-members-sent-if-its-number-is-a-float.md). For an earlier release's job, the folder's IDs of the members count as parents.

**Test.** `TestAKeptFamilyStaysKept/by_any_parent`.
