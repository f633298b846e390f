# K5: a merge during an upload could pass the cap's share of what was stored

**Found** in the project's own records.

**Cause.** During an upload the kernel lets an owner read the cap's whole share of the stored groups, so there was no margin.

**Fix.** The policy gives the kernel only the stored groups' share of the limit, before any turn that could know of them. The margin so holds at every point of an upload.

**Still so.** An overrun is judged against the cap of the whole job. Three enrollments, or two under a lifted limit, can pass the share of a broken upload with none reported.

**What failed.** Scaling from the job's opening cost every small job an entry more before its first card. With nothing stored there is no card, so that is not needed.

**Cost.** One command and one event in the transcript for each step of an upload.

**Test.** `TestTwoOwnersAreWithinTheCapsShareOfAnUploadThatBreaksOff`.
