# Files are read by rule

*Partly replaced by [reading-asks.md](reading-asks.md).*

## The problem

Release `73d01d6` looked for families in every column that it did not use: in a sample of its cells, with lists of words that excused a heading. Each
fix moved the line between a refusal and a silent split, since families and ratings can be the same bytes. It refused 18 of 41 sound exports, for columns such
as `n_chars` and `quarter`, and still split families of 250, or a few in a large input. Joined exports, quotes and UTF-16 had detectors of the same kind, each with a known issue.

The rule now: **a guess may refuse. It may never choose or excuse.**

## Families

| option | sound tables with further columns | families under an unknown heading |
|---|---|---|
| judge the cells, as before | 18 of 41 refused | some split in silence |
| always ask about a filled column | all need a flag | never split in silence |
| **ask unless the function declares `each`** | no flag under the built-in function | split only where no row can depend on it |

The third needs a memory. A job's groups outlive its function, so the folder's file `reading` has the columns that nobody was asked about, and the count of files that are not text.
The client checks it in `Rerun` and `Finish`, so Go programs are held to it too. A run whose own function lacks `each` has been answered for, and is not asked again.
A folder of an earlier release has no such file, and is not asked. A DAT file always asks, since its users count on families whatever the function.

A flag can name the wrong column, so two checks remain, and both only refuse. A named column with an unknown heading must tie some rows. And whatever a family cell says must come out true:
an ID in a list or a range, in `EndAttach`'s reach or in a second family column must end up in that row's family. Those are kept as hashes in the one pass, for every row.
That catches the range on the attachments alone, which the first sketch of this rule took.

## Two readings

The scan goes on past a question, so one refusal has them all. A row that cannot be parsed still hides the questions of the rows below.

| case | options | chosen |
|---|---|---|
| a later row that names an ID and a text | weigh its neighbours, which lost `ID,content`; refuse all joined exports with other headers | a header if it has only this file's names or cannot be a document, a document if its ID is a code, and otherwise `--joined` |
| one family's name in two exports | compare only each export's first family, which merged the rest | `--joined-families`, for any name that is no document's ID |
| Spark's `\"` | always ask | read, if only that gives rows of the header's width. Otherwise `--escapes` |
| a database's `\n` | take it for a line break, which spoils `C:\new` | `--escapes`, with tabs or pipes, if every backslash could be an escape |
| an open last line of UTF-16 | seek a header in its bytes (169 lines), which missed short exports; refuse every one, as Notepad saves them | ask if its last bytes could be text with a separator (54 lines) |

## Measurements

Paragraphs of real Markdown, with quotes, backslashes and tables, were saved with three further columns by pandas, DuckDB, SQLite and Spark 3.5: 11 forms, of 40 and 3,000 rows, with two kinds of ID.
`73d01d6` refused 40 of the 44 files. All 44 now give the labels of clean JSON Lines, with no flag. PostgreSQL's own `COPY` gave five awkward tables, as text and as CSV, and found the faults in escapes that are listed below. MySQL's escapes were tested only with a writer made for the test.

Processor seconds to scan 200,000 rows, the best of three on a busy machine, where runs differ by up to a fifth:

| input | before | after |
|---|---|---|
| CSV, two columns | 0.59 | 0.65 |
| CSV, six columns | 0.87 | 0.86 |
| CSV with line breaks in every text | 0.51 | 0.63 |
| DAT with ranges | 1.15 | 0.99 |
| JSON Lines with an inner object | 2.43 | 1.25 |

## What it costs

- A DAT file with no families, and a table under a module without `each`, need `--no-families`. Joined exports with other headings need `--joined yes`.
- An open last line of UTF-16 needs `--joined no` for 4 of the test's 14 texts, in Chinese, Japanese and Punjabi.
- A family column that ties rows is believed, even where a column of attachments says otherwise. That is the same bytes as a file named by a number.
- Exports that are joined with no header between them, or as one file of JSON Lines, share their families' names. Nothing marks the seam.
- A bare line break is noticed only if the rest of the text reads as one. `A3,And sign it` is a sound row. A sound `2, works well` in a file with no quote needs `--irregular-rows`.
- The code shrank by only about 200 lines. Over 1,100 of detectors went, and the questions, escapes, natives and the job's record took most of that. The guesses that only refuse were kept.

## What went wrong

- Checking every quote that runs over lines, and not just the first 200, made a file of mail take 47% longer. A text with one inner line that has no separator now clears its row unread.
- The question about a header was first asked at the next document, so a last row that read as one vanished. The old tests caught it.
- A cell of `0` first counted as empty, as it had for the detectors. That was an excuse: it can name a family.
- Spark also doubles backslashes within quotes, so a file of its own with no quote in any text was still misread. It is now asked about.

A second model then tried to break the rule, and found these:

| fault | cause | now |
|---|---|---|
| a range on the parent alone split its family in silence, if rows were sorted otherwise, or ran from `N9` to `N11` | it was compared as bytes, with the rows just below | each ID is a number on one line, from the hash of its stem, and every range is swept over all rows. That takes 8 bytes a row and a sort, once a row has a range |
| attachments within a line of JSON got no row, with exit 0 | their refusal went with the detectors, though it is about missing rows, which `each` does not excuse | one with a text needs a line of its own. Keys decide, in every line. Refusing any inner text would refuse spans and comments |
| two files of JSON Lines merged their families, even with `--joined-families apart` | a folder was one export | a file's start is a seam |
| `COPY` doubled an ID's backslashes, and `"a \"b\"\nc"` kept its `\n` | only texts were weighed, and escaped quotes were taken to mean Spark | both are asked about |

What has the very bytes of a sound file is in the known issues again.
