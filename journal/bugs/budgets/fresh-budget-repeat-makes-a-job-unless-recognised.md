# A repeated `--fresh-budget` command made a second job unless its first was recognised exactly

**Found by** models that tried to break the fixes for earlier releases' jobs, three times: `misread-job-with-a-kept-family-gets-another-budget`, `fresh-budget-job-with-own-file-sent-again` and `misread-job-with-own-file-is-not-found`. In one an owner went from 70 to 93 of 200 documents.

**Cause.** The rule failed unsafely: whatever kept a job from being recognised gave a further budget. These were its fifth to seventh roads. A misread job was looked for by a count that left out what it kept, a job with Capline's own files was not looked for beside one without, and no reading had both traits.

**Fix.** While a job that awaits its receipt shares a document with the input, a command that gives no other `--name` makes no job. It gets that job, or exits with 6 and says how to go on. The readings now also combine, and are tried for every such job.

**Cost.** Other terms or another input no longer ask for a further budget beside such a job.

**Tests.** `TestOnlyAnotherNameGivesABudgetBesideAJobThatAwaitsItsCommand`, `TestAMisreadJobThatKeptAFamilyIsFoundAgain`, `TestAFreshJobWithAnOwnFileIsFoundBesideOneWithout`, `TestAJobWithAMisreadTextAndAnOwnFileIsFoundAgainAndFinished`.
`TestAFreshBudgetIsGivenAgainOnlyAfterItsCommandHasSucceeded` asked for a job with another cap or weight, which the first of these now requires to be refused.
