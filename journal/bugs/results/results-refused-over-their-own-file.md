# `results -o` refused its own earlier file among the documents

**Found by** a model that tested the customer's commands. `submit` had left `mail/labels.csv` out, and `results` called it part of the input.

**Cause.** Any file in the folder that was older than the last `submit` counted as a document.

**Fix.** It must also be among the job's IDs, or [be a shard](shard-in-the-jobs-folder-is-overwritten.md). Any other is judged [by what it holds](results-overwrite-the-input.md).

**Test.** `TestResultsThatLieAmongTheDocumentsAreReplacedUnlessTheyAreOne`.
