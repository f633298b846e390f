# An input is refused when its rows contradict its names

*Partly replaced by [reading-by-rule.md](reading-by-rule.md).*

## The problem

Eight exports that people really make gave wrong labels with exit 0: natives labelled beside their texts, links labelled as texts, five
rows read as two, a second header read as a document, families split, an array of messages with one label, UTF-16 read as bytes, and a folder
whose meaning had changed between releases. Four of those kinds had been mended before, with longer lists of column names. A name that is
not on the list fails in the same silent way.

## Options

| option | outcome |
|---|---|
| More names | Tried twice. "Text Precedence" is a real column of paths, and says nothing of paths. |
| Choose the reading that the rows support best | Another guess, and a wrong one spends a budget that cannot be refunded. |
| Warn | Scripts and `--json` never see it. |
| **Names propose, and rows may veto** | Chosen. The message gives the flag for each reading, and a flag ends the check. |

Two cases have only one reading, and are simply read: a `file:` link, and a later header, which then governs its rows.

## What counts as evidence

Each rule had to leave alone a good file that resembles the bad one.

| rule | the good file | what tells them apart |
|---|---|---|
| another column points to texts | a column of natives, a few of them `.txt`; a column of source files | most rows, or an empty document; the words must differ |
| a quote swallows rows | an email with a table in it | every line must read as a row, in most of the fields that have line breaks |
| a row is a header | a chat export with the cells `id` (a language) and `text` (a type) | a digit in its ID |
| parents go by another column | families numbered 1, 2, 3 beside a row number | the column is unique, and bare numbers count only for parents and BegAttach |
| a column with an unknown name holds families | duplicates, row numbers, sizes, dates, types and volumes | its identifiers tie documents into small sets, and its name does not say that it holds something else |
| a file is a list | one message with its recipients; an article's paragraphs | the items are most of its bytes, and have prose and structure |

**Wrong guesses.** The quote rule first looked only at the lines after the break. Re-saving a sample with its columns in another order
refused it: with the text before the ID, the last line of any text looks like a row. The first line must now look like one too.
A million rows went from 3.9 to 5.9 s of CPU, and that rule's second reading of rows got the blame. Stopping it after 200 sound rows gained little.
A profile showed a binary search for each row's family, which is now one walk through two sorted lists.
Applying `--encoding` to every file that a load file names would have spoiled the usual pair of a Windows-1252 load file and UTF-8 texts, so
it applies only to files that are not UTF-8.

Of 148 re-saved variants of three samples, that was the one new refusal, and none was misread. Of four folders of 4,800 ordinary files, three
files were newly refused: two JSON lists of people and a WADL description.

A family column with an unknown name was at first missed. The first rule asked that attachments stand right under their parent, which spared "Duplicate Of" and "In-Reply-To".
It missed every export that was sorted by date, and bare numbers. Without the order, no values tell families from threads, duplicates or users. So names now excuse a column, and
values accuse it: a name that the list lacks costs a flag, where a gap in the list of families' names split them in silence.

The first 2,000 rows of a million shuffled ones hold about four pairs from families of three. A sample of 40 times the root of the rows holds 1,600 at any size, and the IDs pick it, so that sorting changes nothing.
It added about 0.7 s to the 4.9 s of `try` on a million rows with three unused columns, on four cores. All 123 re-saved variants of two ordinary samples were read as before.
Bare numbers with a long tail, or few ties, pass for sizes, and the manual said so. Evenly spread measures under an unknown name are refused.

`--family-key` is a flag of its own because `--id-column BegBates` would mend the families and change the IDs that the overlay is loaded by.

## Documents of 64 MB

A line of JSON was in memory as the reader's buffer, the block's copy, the decoder's copy, the unquoted text and the document, each grown
by steps. Now the decoder returns slices of the line, a huge line is measured before it is read, buffers are handed over, and memory is
returned after each huge row. A soft limit on the heap was not tried: an input of 100 million documents is always above it.

| peak of `submit`, in MiB | before | after |
|---|---|---|
| JSON Lines, 2 documents | 544 | 364 |
| 6 documents | 654 | 397 |
| 4 with `\u` escapes | 593 | 348 |
| CSV, 6 | 475 | 382 |
| a folder, 6 of base64 | 667 | 429 |

What is left is the sealing: the document, the plaintext, its compressed form and the pack.
