# `results -o` replaced the job's input

**Found by** a model that tested the customer's commands, as a suspicion. `results mail -o mail.csv` put the labels in place of the documents, with exit 0. Any `-o`, and `audit --save`, could also replace a job's secret, a token or the file of `--data`.

**Cause.** Any file was replaced unless it was known as an input. A first fix had `submit` note the input's path, which missed a load file's texts, [a moved input](moved-input-overwritten.md), another job's, and whatever a Go program or an earlier release had sent.

**Fix.** The rule is turned round. `results`, `finish`, `try`, `demo` and `audit --save` replace a file only if it is empty, or starts as results, a report or a bundle does. That needs no record, so it holds for every input.
Labelled documents can start like results. So every cell of the first row is looked at. None may be headed as texts or paths are, be a text on the job's roll, or be a `problem`, `run` or `function` that Capline never writes.
The command's own function's fields are excused, and so are IDs that merely look like texts or paths. The checks by place remain, for an input that is itself results.

**Gaps in that fix,** which a model that tested it found. It looked only at the third cell and later ones, and skipped `problem` and `function`, so `{"text","label","id"}` was lost. It also [stopped knowing shards by their place](shard-in-the-jobs-folder-is-overwritten.md).

**Placeholders.** Refusing a `labels.csv` that says "pending" broke scripts and saved nothing. One short line is replaced again if the file is named as a table or bundle, and is on neither the job's roll nor among its IDs.
Any name would not do: a load file's `7.txt` that says "letter 7" differs from a placeholder in nothing else, to a command that has another input.

**Cost.** A script that changes its results in place, so that they no longer start with their first columns, must remove the file before it writes them again. So must one that reuses a file which holds anything else, such as several lines of errors, or another function's results with a field such as `text`.

**Left,** as `output-replaces-an-input-like-results`. An input whose texts are under a heading that only a flag names can be the same bytes as another function's results. Refusing those would stop whoever changes a function's fields and tries it again. A document of one short line, in a file that is named as a table, can be the same bytes as a placeholder.

**Tests.** `TestNoOutputReplacesAnInputWhereverItLies`, `TestNoOutputReplacesAnInputWhateverTheOrderOfItsColumns`, `TestNoOutputReplacesAnInputOrAFileOfTheProfile`, and for what must still work `TestAPlaceholderIsReplacedUnlessItIsADocument`, `TestResultsWhoseIDsLookLikeDocumentsAreReplaced` and `TestOutputReplacesAnEmptyFileAndEarlierOutput`.
