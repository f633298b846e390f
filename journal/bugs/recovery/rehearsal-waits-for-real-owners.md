# A rehearsal waited for real owners, and signed its merges as real

- **Found by:** a model that tested restores, as a lead.
- **How it showed:** A rehearsal's small job on two workers never finished. By the code, a merge there also entered real jobs' records under the real key.
- **Cause:** Real owners counted as seen, so the limit did not rise. Archives take every merge of the directory that reads them.
- **Fix:** A rehearsal opens with all owners absent, and refuses to audit real jobs once it has made a merge.
- **Test:** `TestARehearsalKeepsItsOwnJobsAndMergesApartFromTheRealOnes`.
- **Cost:** Two stay open, with no attempt made. `rehearsal-signs-as-the-real-cluster` needs a second pin in tokens. For `finish-needs-a-lost-archive`, a restore could call the job lost, but then putting the archive back would no longer bring back its results and charges.
