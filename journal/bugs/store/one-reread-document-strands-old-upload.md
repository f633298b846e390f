# A document that is now read rightly stranded an earlier release's upload

**Found by** a model that tested upgrades. `7781b03` had begun an upload in which it misread one text. After the upgrade `submit` and `finish` each advised the other.

**Cause.** The job's header, packs and groups all follow from the bytes as they were read then.

**Fix.** If no job fits the input and one of an earlier release may, `submit` reads it again as that release did: UTF-8 under `--encoding`, CR CR LF, doubled `þ`, padding, indented JSON and parents of 0.
If that gives just the job's documents, it is carried on, or returned if it is complete. The note counts the misread documents, and names the `try` command that labels them rightly. No new job gets that reading.

An earlier try gave up because the job would accept the label of a garbled text. But so it did when `7781b03` completed the upload, which was the advice.

**Left,** as `old-upload-with-other-rows-is-stranded`. Where that release lost rows or made false ones, only its whole parser would give them back. It still completes the upload against upgraded servers. Weighed by reading:

- Sending the right text in its place. The job's header bounds each pack's size, and a group whose pack was sealed could leave with two contents.
- Sending the rest as a new job. The old list has all the documents, uploaded or not, and the cluster replaces no list.

**Test.** `TestAnUploadThatTheLastReleaseMisreadIsCarriedOn` and `TestAnInputCanBeReadAsTheLastReleaseMisreadIt`.

**Cost.** Such a submit reads its input twice more, and holds both readings in memory. `finish` refuses a misread document as changed.
