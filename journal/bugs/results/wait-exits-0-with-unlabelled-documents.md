# `--wait` exited with 0 though kept documents had failed

**Found by** a model that tested the customer's commands. 314 of 700 documents had no label, and only `results` said so.

**Cause.** Waiting went by the cluster's status, which knows nothing of kept groups.

**Fix.** It counts the job's rows wherever some come from this machine or an earlier run. `submit` says how many failed here, and `rerun --failed` exits with 7 and advises `finish`. Doubt about a combine alone, on which no row rests, no longer gives 7.

**Test.** `TestEveryCommandTellsOfAKeptDocumentThatFailed`.

**Cost.** Waiting for such a job ends by reading its results.

**Checked again** once `finish` and `submit` could label an overfull family, which took the script's trigger away. In a copy of it, the test's module `hungry` runs out of memory on one kept document.
`submit --wait` and `status --follow` then exit with 0 on `7781b03`, and with 7 now. With no such document both programs give 0.
The script itself stops at its set-up, which needs documents to fail that [are now rightly labelled](finish-cannot-label-a-mid-sized-family.md).
