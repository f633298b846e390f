# When a document is known

*Partly replaced by [sent-before.md](sent-before.md) and [exact-records-of-rows.md](exact-records-of-rows.md).*

## The problem

Release `73d01d6` knew a document by a digest of its whole text. A CSV writer that trims cells gave 200 documents a second budget. So did a prompt before each text:
after three prompts at a cap of 10%, one owner had 271 of 1,000 documents. Wrong encodings were sought in samples of the input, and a row outside the sample was sent again.

## The rule

`sent.Index.Compare` has it, and `Book.Review` applies it to all lists, for the command and for Go programs alike.

| known by | under | list bytes |
|---|---|---|
| its text without white space, in NFC | any ID | 12, with a digest of the ID and the exact text |
| its pattern, or a reading of its bytes in another charset | any ID | 8 each; none for ASCII |
| its core, or one of two runs of 48 bytes, anywhere in the new text | its own ID | 28 |

Only the exact text under its own ID has a row in the earlier job. Every other match is a copy, which `--only-new` runs at home, since a label may depend on a prompt or a space.

## Options

`experiments/known-documents/variants.sh` deals distinct texts at random to two matters that are numbered alike. A *miss* is a text of the first that is new between a prompt and a suffix.
A *false match* is a text of the second that is known. The texts are the first 2,000 bytes of Go's source files (3,808 a matter), its comments (59,419), and random Cyrillic words (9,999).

| rule | misses | false matches |
|---|---|---|
| **as built** | 1, 0, 0 | 0, 8, 0 |
| runs alone, with no core | 194, 10,459, 6,689 | 0, 3, 0 |
| no sample of boilerplate, only the count of chosen runs | 1, 0, 0 | 1, 8, 0 |
| no run is left out | 1, 0, 0 | 875, 11, 0 |
| every pattern counts | 1, 0, 0 | 0, 8, 6,533 |

The files have one empty text, which has no sketch, and would account for the one miss. The text alone misses all, and the ID alone matches all, so neither was run.

Three things therefore differ from the plan, which had only runs of words and a pattern for every row.

- **Runs are bytes of the text without white space,** since Thai and Japanese have no words to count, and a lost line break joins two.
- **The core** is the text less what it shares at either end with three of eight others. Its width is stored, so a text of any length is found within another.
- **A pattern counts only if it tells:** eight letters recur, or the letters are lone accents among ASCII. Any seven different letters have one pattern.
  A row whose pattern does not tell has its readings under 17 charsets of single bytes, if it may be misread. That is up to 136 more bytes.

A false match costs a refusal, and then a row that runs at home. A miss costs a budget. So where the sample errs, more is known.

## Older lists

They have no sketches, and nothing can add any. For lists of exact bytes, from `7781b03` and `59ac79b`, a known ID now always counts.
For those of `73d01d6` it counts if another document matches under its ID, or if the row is not ASCII and either input had a legacy encoding.
Counting it always would close the last gap, an export that is prompted in every row. It would also refuse, for good, every later matter that counts from 1, and scripts that work today with it. The gap is stated in the guarantees.

## What is kept

| was | is |
|---|---|
| a text that over ten families share with a kept one was sent, as a likely placeholder | its copies are kept, unless `--send-copies-of` names it |
| `--fresh-budget`, and `--large-families accept` or `split`, sent what an earlier job kept | only `--send-kept` with that job does |
| a damaged or lost list of a job that nobody read was passed over | it stops the submit, unless `--send-kept` names the job |
| a program could call `Keep` at any time, with IDs alone | `Submit` needs the kept groups run, and `Keep` is refused afterwards. Its signature stays, so documented programs work |

At first `accept` kept those documents and named the flag. That advice failed: the job that gave it had now kept them too, and needed naming as well. So such a submit is refused.

## Costs

3 million documents of 400 bytes, with `experiments/known-documents/measure.sh`, on 32 cores with a load average in the hundreds. Only memory and processor time mean much, and the latter differed by 15% between two runs.

| | `73d01d6` | now |
|---|---|---|
| first submit | 76 s of processor, 370 MiB | 120 s, 585 MiB |
| the same again | 24 s, 388 MiB | 51 s, 551 MiB |
| another matter, with the same IDs | 82 s, 397 MiB | 133 s, 599 MiB |
| list, for each document | 12 bytes | 42, with padding |

The new work is one more read of the input, on every core, and a further one for each list that has its IDs under other texts.
Much of that memory was garbage. With the collector at 3% until the job opens, 3 million short documents in families take 363 MiB in place of 636. The table is from before that.
A list's length is rounded to one of eight in each doubling, since the servers see it, and forms make it depend on the texts.

`Input.Digests` is gone, so every `Index` is read twice. The drills and the ledger's tests used it to send the same texts in many jobs, and now ask for a fresh budget.

## Wrong guesses

- The two least runs were taken to be independent. One edit of five bytes spoilt both in 2 of 100 texts. They now lie apart.
- The seeded test found that "é é" and "éé" were judged differently for whether their pattern tells.
- The tests' own "new" documents were old ones with another number at the end, under the same IDs. The rule rightly refused them.

## What a second reading broke

The rule above was tried on tables of 200 rows, in `sent/resaved_test.go`. With `--only-new`, each row that is not known gets a second budget. All 200 are known now.

| the change | known before | mended by |
|---|---|---|
| `\n` or doubled quotes left in, curly quotes, or NFKC, under new IDs | 0 | letters are in NFKC, with no quotes or escapes |
| `&` as `&amp;` | 153 | the whole export is judged |
| a prompt taken away, where a third of the texts are one word | 133 | the same |
| another prompt, before single words; or none, where only an account's number differs | 0 | hints |
| a prompt, or a stamp, that has the row's number | 16, 0 | hints |
| seven prompts in one table | 36 | hints |
| trimmed cells, against a list of `73d01d6` | 0 | two more forms are tried |

- **The whole export is judged.** If over half of the rows under a list's IDs have a piece of their sketch and not their text, the others are copies too.
  The alternative was to undo each kind of change, which has no end. A text that really is new in such an export runs at home, and has its own row. Beside unchanged rows it is still sent.
- **A hint** fills the place of a missing second run: up to 15 bytes that have no digit and no common phrase. It counts only towards that half.
  A number is a hint only if it has over twice the digits of the row count, since "Acme's document 17" and "Zenith's document 17" are two matters.

Three faults lay elsewhere.

- Another matter was refused, with 10 of 200 known, since its texts held "Thanks" or "-", which were whole texts of the first. A core of up to 15 bytes now counts only in the same matter, or if a tenth of the rows are found.
- One placeholder under the same ID made all 200 of another matter known to a list of `73d01d6`. A text that three rows have no longer shows that the matter is the same.
- A program with a fresh budget passed over a list whose first line said that it kept nothing, and 29 of 64 flipped bits in that field said so. A list's length is now checked against its counts.

On the real texts above, misses stay at 1, 0, 0, also when the prompt is taken away. False matches are 0, 12, 0, where they were 0, 8, 0. The other variants were not run again.

## A byte that is a letter and a line break

A DAT file's line break is the byte AE, with which a letter starts in ten of the charsets: "о" in CP866, "時" in Big5. A row that has both has no right reading, and got a second budget.
The test has six charsets in both orders, and 11 of the 12 were sent again. None is now.

| option | why not, or why |
|---|---|
| try each AE both ways | A page of Russian has hundreds. |
| leave such letters out of every text | "он" would be a copy of "но", and a letter of two bytes still would not decode. |
| **compare bytes with no AE, and only a doubtful text with a sound one** | A sound text is encoded in each charset in which it has such a letter. Each side records one kind of form and seeks the other. |

A text with such a letter, as nearly all Russian is, costs one more conversion, 8 bytes in the list and 32 in memory, for each such charset.
A text that was itself saved in one is doubtful, so there "он" does match "но", which costs a refusal or a row that runs at home.

## Repeats of older commands

The code that repeated commands of `7781b03` is deleted: its misreadings, its groups, its own files as documents, its rerun terms, and the guess that its `--fresh-budget` had succeeded. Its folders and lists still open.
Sharing the IDs that its jobs kept stays, since that protects colleagues.
