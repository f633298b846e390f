# K5: a merge during an upload could pass the cap's share of what was stored

**Found** in the project's own records.

**Cause.** During an upload the kernel lets an owner read the cap's whole share of the stored groups, so there was no margin.
And an overrun was judged against the cap of the whole job, though a job that ends during its upload is only the groups that arrived.

**Fix.** The policy gives the kernel only the stored groups' share of the limit, before any turn that could know of them. The margin so holds at every point of an upload.
Once a job has ended, its status, a merge's preview, `given` and the audit judge owners against the cap's share of what arrived. That is worked out when the job is read, so no log or transcript changes, and earlier releases' archives get it too.

**Not chosen.** Holding a job for that while its upload is open. The owner gets nothing more until the share has grown past it, and the finding would then be false.

**What failed.** Scaling from the job's opening cost every small job an entry more before its first card. With nothing stored there is no card, so that is not needed.

**Cost.** One command and one event in the transcript for each step of an upload.

**Tests.** `TestTwoOwnersAreWithinTheCapsShareOfAnUploadThatBreaksOff` and `TestAJobThatEndsDuringItsUploadReportsAnOwnerOverTheCapsShare`.
