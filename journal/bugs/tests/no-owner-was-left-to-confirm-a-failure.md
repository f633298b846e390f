# No owner was left to confirm a failure

**Found by** CI. In `TestRerunningTheFailedSucceedsOnceFinishHasLabelledThem` a job of six groups was held for owners with one read to go, and `results --wait` waited until it was killed. 146 repeats did not show it again.

**Cause.** The test was wrong. Its folders had been kept, so its cluster could be started again and asked. Two of the four owners had read only the group on which the function fails,
and the other two had read all five others. A failure needs a third owner's word, so every run takes 13 reads. The limit had risen to five, and the last step to the cap takes the customer's `resume`, as the hold said.

**Fix.** The job has `--merge-margin 1`, as the other small jobs of that module have. Any owner may then read all six groups, so no order of work can hold it. The test's checks are unchanged.

**Its kind.** A small job with a failing document, at most four owners, and the default margin. We searched the tests of the command and the Go client for those, and gave `TestAnEmbeddersWindowsHaveTheSameRoomOnWorkersAsHere` the same margin.
