# Three slips of the command line

**Found by** a model that tested the customer's commands. `results JOB --wait 30m` looked for a job named 30m. `--bogus --json` gave an error that was not JSON. An input of nothing but known texts under new IDs got no rows, and no way to them.

**Cause.** The limit was dropped only from the check of the arguments. Parsing stopped before `--json`. A job needs a document to send.

**Fix.** The limit is taken out of the arguments, and `--json` is looked for in the whole line. Such an input is still refused, since it makes no job, and the refusal names the command that gives its rows.

That stays a known issue. A job of no groups would need terms, a cap and a signed record for nothing, or else a second kind of job, unknown to the cluster, in every command that takes one. Sending one of the documents would give it a second budget.

**Test.** `TestALimitOnWaitingMayFollowASpace`, `TestAMistypedCommandLineGetsItsErrorAsJSON`, `TestAnInputOfNothingButCopiesIsToldHowToGetItsRows`.
