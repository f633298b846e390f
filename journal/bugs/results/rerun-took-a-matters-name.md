# A rerun took a matter's name

**Found by** a model that tested matters. `rerun jones --name smith` named its run `smith-1`, which was another matter's name. `results smith-1` then gave the wrong matter's rows, with exit code 0.

**Cause.** A job's name is tried first, and only `submit` kept the two kinds of name apart. By the same order, a job named `matter:acme` hid the matter `acme`.

**Fix.** A rerun refuses a matter's name. For a whole matter, the names of all runs are checked before the first. `matter:NAME` looks for the matter first.

**Rejected.** Looking for a matter whenever a job's name is given: that takes all of the customer's lists, at every `status`.

**Cost.** A rerun with a name fetches the lists that its profile lacks. A login without the customer's key cannot see matters, and so is not refused.

**Test.** `TestAMatterGivesEachDocumentOneRowThatIsTrue`.
