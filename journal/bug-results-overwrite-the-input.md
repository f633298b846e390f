# `results -o` replaced the job's input

**Found by** a model that tested the customer's commands, as a suspicion. `results mail -o mail.csv` put the labels in place of the documents, with exit 0. Any `-o`, and `audit --save`, could also replace a job's secret, a token or the file of `--data`.

**Cause.** Any file was replaced unless it was known as an input. A first fix had `submit` note the input's path, which missed a load file's texts, [a moved input](bug-moved-input-overwritten.md), another job's, and whatever a Go program or an earlier release had sent.

**Fix.** The rule is turned round. `results`, `finish`, `try`, `demo` and `audit --save` replace a file only if it is empty, or starts as results, a report or a bundle does. That needs no record, so it holds for every input.
Labelled documents can start like results. So a further column may not be headed as texts or paths are, nor its first cell be a text on the job's roll, unless the command's own function has that field. The checks by place remain, for an input that is itself results.

**Cost.** A script that changes its results in place, so that they no longer start with their first columns, must remove the file before it writes them again. So must one that reuses a file which holds anything else, or another function's results with a field such as `text`.

**Left,** as `output-replaces-an-input-like-results`. An input whose texts are under a heading that only a flag names can be the same bytes as another function's results. Refusing those would stop whoever changes a function's fields and tries it again.

**Tests.** `TestNoOutputReplacesAnInputWhereverItLies`, `TestNoOutputReplacesAnInputOrAFileOfTheProfile`, and for what must still work `TestOutputReplacesAnEmptyFileAndEarlierOutput`.
