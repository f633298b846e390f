# One submit engine

*This still holds.*

## The problem

Whether a submit was a repeat was decided in four places: the command's history of documents, its search for an upload to carry on, the receipts of
`--fresh-budget`, and the client's comparison as a job opened. Each called the cluster, wrote to the folder and made sentences as it went, so none could be
tested without a cluster. Seven files `bug-*fresh-budget*.md` are about that one question. The command wrote two files of a job's folder itself, and a function was loaded in five places.

## What was chosen

| package | job |
|---|---|
| `submit` | `survey` gathers facts and mends folders, `Decide` turns the facts into one of 20 verdicts, and `Run` acts and emits events |
| `jobdir` | alone writes a job's folder. `Function.Pin` and `Function.Load` load any function that a user gives |
| `upload` | placers, lanes and stalls |
| `results`, `export` | the rows of a job, and those rows as a file |
| `client`, `cli` | a facade, and flags and words |

A program's `Submit` asks the same `Decide`, with no folders among its facts. A seeded test puts 50,000 histories to it, reaches every verdict, and needs no cluster.
`FindUnsubmitted` stays apart: it looks for a folder whose job never opened, which decides whether a secret is used again, and never a budget.

| choice | the other way | why |
|---|---|---|
| `client.Job` is its own type, with methods that pass each call on | an alias of `jobdir.Job`, with no such methods | programs would get `Record`, `Update` and `Settle`, with which they could offer one secret to two clusters |
| `results` beside `export` | one package | `submit` reads the rows of what is kept, and should not import CSV |
| the survey stops at the first job that is the command's own | gather every fact first | whether a job fits costs a pass over the input. Survey and `Decide` share the predicate, `owns` |
| events are types | format strings, which are shorter | advice names flags, which a lower layer does not know |

The moves were made by a throwaway program on `go/types`, which moved declarations, exported what crossed a package and rewrote the uses. It made one silent mistake:
the field `input` is nil for a first run and the method `Input` never is, so two tests against nil became always true. A search for that pattern found both.

## The size target was missed

The aim was for `intake`, `sent`, `cli` and `client`, with what moved out of them, to be 2,500 lines smaller than at `73d01d6`. They are 2,560 larger.
Lines are those of `wc -l` over all Go files but tests, in those four and in `jobdir`, `upload`, `results`, `submit`, `export` and `base/terminal`.

| | lines |
|---|---|
| `73d01d6` | 25,368 |
| the fixes: `intake` −811, `sent` +895, `client` +323, `cli` +125 | 25,900 |
| the packages and the facade | +489 |
| `Decide`, and events in place of sentences | +409 |
| the second budgets below, the combine's default, and sending a lost blob again | +374 |
| other work in the same packages: large results, zones, lists fetched side by side | +756 |
| `79b72ab` | 27,928 |

The guess was that four detectors were four copies. They were four parts of one rule, so joining them saved little, and keeping words apart from facts names each event twice.
`deadcode` found no function that neither the command nor the public client reaches. A search for runs of five shared lines found, among its first 200 pairs, imports, flags and no copy here longer than 13 lines.
A reading of `intake`, `sent`, `client` and the customer's commands found a few dozen lines: a second scratch file, a second `Measure`, a second reader of checksummed files, and a way to read from any group that only tests used.
The rest of `intake` is reading, or refusals that each answer a file that was misread. To lose thousands of lines one must drop some of those, or stop opening the folders and lists of earlier releases. Neither was done.

## Three second budgets

Lists of `73d01d6` have one digest for a text. [Known documents](known-documents.md) left two gaps against them, and a login without the key was a third.

| gap | options | chosen |
|---|---|---|
| every row has a prompt or a stamp | let an ID always count, which stops every other matter that counts from 1. Or cut the text back, and compare digests | cut five rows that have a listed ID. If most hold their old text, the matter is the same, and IDs count |
| misread, under new IDs | recode every row under 24 charsets. Or do that only once a sample finds one | the sample, as in `73d01d6`. Nearly every DAT file is Windows-1252, so nearly every later batch would pay for all its rows |
| `--fresh-budget` without the key sends what a colleague kept | refuse all such submits, which strands a customer who has lost the key. A field in the directory, which changes its format. Or an empty part of the list, whose presence any token can see | the part. The servers learn that a job kept something |

For 10,000 texts of 1 kB in another matter with the same IDs, comparing with such a list took 50 ms of one core before, and takes 163 ms (`BenchmarkAnotherMatter`, on a busy host).
The added work is bounded whatever the input's size: the sample is made once for each encoding, and the five rows are cut once for each list that has their IDs.
Seven forms of prompt and seven pairs of encodings were all missed before. All are found now, and none of the 14 other matters is held up.

The part marks the jobs that kept something, and not those that kept nothing, so that an ordinary submit makes no further write. A store that loses the part reopens the gap for that job.
At first every job with a kept row was marked. An existing test showed that an ordinary `--only-new` batch then stopped a colleague, since it keeps copies of what was sent. Those no longer count.

A later reading found three ways past these rules, each with exit code 0:

| hole | now |
|---|---|
| A family was sent, and then kept by a job with `--fresh-budget`. All that it kept was known, so it had no mark | only `--only-new` goes unmarked, since only there is being known the reason |
| A job of `73d01d6` that had been deleted was never marked | it is, since its list outlasts it |
| A template trimmed the texts' last line break. Or it had a part that differs from row to row at one end, and the texts ended alike at the other, if only in a full stop. 10 of 12 such exports got a second budget | cuts between words are few enough to try with slack at one end, and with a line break. All 12 are found, and none of 12 other matters. The benchmark went from 149 to 182 ms |

Lists that the real `73d01d6` wrote were then tried through an upgrade: five templates and two misreadings were known, another matter was sent, and four repeated commands found their jobs.

## The combine's default

A module with no `combine` gets no network combine. Jobs of earlier releases have one, and a repeat finds its job by equal terms, so it would have found none.
`jobdir.Meets` lets a job's combine stand unless the request declines one.
