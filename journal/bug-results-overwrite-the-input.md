# `results -o` replaced the job's input

**Found by** a model that tested the customer's commands, as a suspicion. `results mail -o mail.csv` put the labels in place of the documents, with exit 0. Any `-o`, and `audit --save`, could also replace a job's secret, a token or the file of `--data`.

**Cause.** Only the commands that read the input knew where it lay.

**Fix.** `submit` notes the input's path in the job's folder. One check, for `results`, `finish`, `try`, `demo` and `audit --save`, refuses that file, a file that was in that folder of documents, the profile's own files, and those that the command reads. `given` writes only to standard output.

**Left.** `results` does not know an input that has moved [until `submit` is repeated there](bug-moved-input-overwritten.md), one that a Go program or an earlier release sent, or the texts that a load file points to. Replacing only files that hold labels would cover those, but would stop scripts that reuse a name.

**Test.** `TestNoOutputReplacesAnInputOrAFileOfTheProfile`.

What is left falls under the known issue `results-overwrite-an-unknown-input`.
