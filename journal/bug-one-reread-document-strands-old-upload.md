# A document that is now read rightly strands an earlier release's upload

**Found by** a model that tested upgrades. `7781b03` had begun an upload in which it misread one text. After the upgrade `submit` and `finish` each advised the other.

**Cause.** The job's header, packs and groups all follow from the bytes as they were read then.

**Not fixed.** To carry on, this release would have to send a text that it knows to be garbled, and have its label accepted. `submit` now names the cause, and the command
that labels the input on the customer's machine. The changelog says to complete uploads before upgrading.

Three other ways were weighed, by reading the code:

- Sending the right text in its place. The job's header bounds each pack's size, and the folder's fingerprint covers every byte. Without that check nothing tells this input from a changed one, and a group whose pack was sealed could leave with two contents.
- Sending the rest as a new job. The old list has all the documents, uploaded or not, and the cluster replaces no list. A new job would have to pass over it for texts that owners may have read.
- `finish`. The folder has IDs only for the packs that were sealed, and that release kept no roll to show which documents the other groups had.

Nothing is lost meanwhile: `7781b03` still completes the upload against upgraded servers, and this release then gives its results.

**Test.** The known issue's script.
