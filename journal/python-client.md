# The Python package drives the program

*This still holds.*

## Problem

A data team had to write a frame to JSON Lines, run three commands, and read the rows back with string IDs that no longer joined.

## Options

None but the last was built, so there are no figures for the others.

| way | for | against |
|---|---|---|
| the protocol in Python | no program to install | a second copy of sealing, grouping and the rule against sending twice, where a slip is a second budget |
| the Go client as a shared library | no process for a call | cgo, a wheel for each system, and Go's runtime and signals inside a notebook. The sandbox needs the program anyway |
| **run `capline --json`** | one copy of every rule and message | 31 ms to start each call, and the program is installed apart |

## Decisions

- **Keywords are flags by spelling.** The package lists only the common ones, for editors. The program refuses those that it lacks, so a new flag needs no change here. The cost is that messages say `--only-new`, not `only_new=True`.
- **Frames go, and rows come, as [Parquet](parquet-and-buckets.md).** With JSON Lines the package would have had to guess types, and remember somewhere that a job's IDs were integers. Now the job's folder has that, so it holds for a job that is opened later, and for its reruns.
- **A frame is written whole before the program starts,** to a file with no name that becomes its standard input. An exception halfway cannot submit half a frame, and a crash leaves no plaintext. Every column goes, since the program asks about those that may hold families.
- **`--progress` is new.** `--json` silenced notes, among them the one to back up the job's secret. They are now JSON lines on request, so scripts that expect only an error on standard error see no change. They carry the program's words, not numbers: `status` has those.
- **Exit codes 7 and 8 raise, with the rows on the exception.** Returning them with a warning would let a pipeline pass over a broken cap.
- **The program has a session of its own.** A terminal signals the whole group and a notebook may not, and a second signal ends the program before it tidies up. So the package sends the only one.
- **A converted model is cached by its name, not its revision.** A job is known by its model's hash, so following the hub would turn a repeated cell into a refusal.

`import capline` takes 48 ms on a busy host. It loads neither PyTorch nor Arrow, and a test holds it to that.

## Checked once

`examples/pipeline.py` ran in a new virtual environment outside the checkout, on a prefix in SeaweedFS, with DistilBERT and five workers, and its audit was verified.
pandas is a dependency for that script's sake. A Jupyter kernel showed progress, was interrupted in `wait()`, and still had its job.

## Wrong answers

`frame.to_dict()` makes each column a dict, of which Arrow takes the keys. So the rows' numbers became both IDs and texts, and were labelled with no error.
A string became its letters, and a set lost its order. Such columns are now refused.

A generator for `exclude=` worked once. After a `plan`, or in a retry or a second batch, it was empty, and that job excluded nobody. Refusing only an empty one would miss one that is half used, so all are refused.

IDs were trimmed, so `"a "` joined no row. A string now comes back as it was. Its digests are still those of the trimmed ID: otherwise a frame and its CSV would be two sets of IDs,
and `finish` would not find the documents of earlier jobs. Refusing such IDs would have turned away every `CHAR(n)` column.
At first every ID was trimmed for its digest. But earlier lists have files' names and programs' IDs whole, so those got a second budget behind a prompt. Only rows' IDs are trimmed.

## Not checked

Windows, where parameters go through a named temporary file.
