# A kept family's new members were sound without it

**Found by** a model that tested clients and connectors. Three later attachments of a privileged mail came back as `produce`.

**Cause.** A family's size was taken from this input alone.

**Fix.** The new job's folder notes each kept family of which the input lacks earlier members, and its rows are `apart`. The earlier job's folder tells how many there were.

**Test.** `TestNewMembersOfAKeptFamilyAreInDoubtWithoutTheRestOfIt`.

**Cost.** `finish` cannot mend those rows, since its input lacks the rest. `try` on the whole family gives them.

**Still open,** as `colleagues-part-of-a-kept-family-looks-sound`: lists have no families' sizes, so with no folder one earlier member passes for all.
