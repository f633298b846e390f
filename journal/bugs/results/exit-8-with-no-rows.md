# `results` exited with 8 and wrote nothing

**Found by** a model that tested the customer's commands. That was so for a job that was cancelled after an overrun.

**Cause.** The overrun came before the cancellation, also where no row had been written.

**Fix.** It exits with 7, names the overrun, and advises `--partial`, which writes the rows and exits with 8.

**Test.** `TestResultsExitsWith8OnlyIfItWroteTheRows`.
