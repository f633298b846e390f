# A kept family's new members were sound without it

**Found by** a model that tested clients and connectors. Three later attachments of a privileged mail came back as `produce`.

**Cause.** A family's size was taken from this input alone.

**Fix.** Unless the function declares `each`, a batch is refused if it lacks earlier members of such a family. The earlier job's folder tells how many there were.

**Test.** `TestNewMembersOfAKeptFamilyAreNotRunWithoutTheRestOfIt`.

**First try.** Marking the rows `apart`. `finish` could never mend them, since the job's input lacks the rest, and the script of `family-kept-for-long-records-is-sent-by-next-batch` failed on the exit code.

With no folder one earlier member passed for all, until [lists had sizes](../inputs/part-of-a-family-looks-sound.md).
