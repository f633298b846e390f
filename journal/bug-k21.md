# K21: the transcript does not commit to results' bytes

**Found** in the project's own records. **Open.**

A digest in each acceptance is a new transcript format, and would not bind a dishonest operator, who holds the keys and writes the transcript. The exposure over all runs rests on the cluster's word once the last run's transcript is deleted, which its customer asked for.

A customer loses nothing by it that the keys do not already allow: results are sealed, so nobody without the job's keys can alter one unseen, and whoever has them can also write a transcript to match. Only signatures by volunteers' own keys would bind the operator, and the operator enrolls those.

**Test.** `TestKnownATranscriptIsTheSameWhateverTheResults`, expected to fail.
