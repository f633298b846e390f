# A column of attachments' names was taken for families

**Found by** a model that tried to break the rules for families. Mail with `image001.png` and `invite.ics` under "Attachments" was refused. `7781b03` read it.

**Cause.** Any three values that recur made sets, unless the heading had "name".

**Fix.** Files' names tie nothing under a heading for a document's own attachments. They still do under "Attached To" or "Attachment Source", where the file is the parent, and a file that is named by a document's ID is still refused.

**Test.** The cases with `ofFiles` in `headings_test.go`.

**Cost.** None known. Such a column under a heading in another language still needs `--no-families`.
