# A late parent that has a parent of its own is labelled without its attachments

**Found by** a model that tested [the fix for late parents](../results/late-parent-is-labelled-without-its-attachments.md). The last release does the same.

**Cause.** Only the name at a family's top, and the IDs of documents in no family, are looked up in earlier lists.

**Not fixed,** and no fix was tried, for want of time. Each new member's ID needs the lookup, and a count of the members below it.

**Test.** `TestKnownIssueALateNestedParentIsRunWithoutItsAttachments`, which is expected to fail.
