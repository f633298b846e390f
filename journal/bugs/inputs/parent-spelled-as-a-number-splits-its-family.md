# A parent that was read as a number was parted from its attachment

**Found by** a model that tested the customer's commands. With the ID `0900` and the parent `900.0`, half of the families were labelled apart.

**Cause.** Parents were questioned only if none of them was an ID.

**Fix.** Up to 20,000 parents that are no ID are sought with other zeros. One that is found is refused, since `900` and `0900` may be two documents.

So are `2e+05`, `1,000`, a parent or a GUID in another case, and a float that may have lost digits. Under a heading such as `family_id` a number may only count families, so there it takes nine in ten of them, with parents that stand apart. The rest is `respelled-parents-look-like-counted-families`.

**Test.** `TestAParentThatIsSpelledAnotherWayIsNotPartedFromItsAttachment`.

**A regression,** which a model that tested connectors found: counted families were refused in an export sorted by date, since only the parents' rows were seen to stand together. Now their numbers count too, if the attachments' IDs are digits alone. Without that condition, the parents of `001.1` and `002.1` would pass for a count.

**Cost.** Those rows are read again.
