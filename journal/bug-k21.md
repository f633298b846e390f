# K21: the transcript does not commit to results' bytes

**Found** in the project's own records. **Open.**

A digest in each acceptance is a new transcript format, and would not bind a dishonest operator, who holds the keys and writes the transcript. The exposure over all runs rests on the cluster's word once the last run's transcript is deleted, which its customer asked for.

Only signatures by volunteers' own keys would bind the operator, and it is the operator who enrolls those keys. So no bounded change gives an auditor more than the cluster's word.

**Test.** `TestKnownATranscriptIsTheSameWhateverTheResults`, expected to fail.
