# A rerun was VERIFIED with rows in doubt

**Found by** a model that tested audits. A merge put 42 of the rows that a rerun took from its first run in doubt. Its audit and its status showed none.

**Cause.** Both counted only the rerun's own tasks.

**Fix.** Both take over the doubts about the groups that it leaves out, through every run that it completes.

**Test.** `TestARerunHasTheDoubtsAboutTheRowsThatItTakesOver`.

**Cost.** Such a rerun's status also reads those of the runs that it completes.
