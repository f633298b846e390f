# Intake asks, and never excuses

*This still holds.*

## The problem

[Files are read by rule](reading-by-rule.md) says that a guess may refuse, and may never excuse. By `525c1981` the excuses had grown back: an attachment's number was let
through if three quarters of such numbers recurred, and a respelled parent if under nine tenths of the families had one. Ten known issues were files that such a count
had let through, or that had never been asked about. A model's study sorted them, and found that most could be asked about at the cost of one flag.

## Options

| option | result |
|---|---|
| move the thresholds again | four rounds of that had left the ten issues |
| exact keys, with no cross-checks | files that pandas saved would split families in silence, as the study found |
| **ask wherever the evidence has two readings, and only where a row can depend on the answer** | chosen. Under `each` a question about families waits for a rerun that needs it |

| case | was | is |
|---|---|---|
| a key or number under "attachments" is another family's ID | let through by how often such values recur, and if a key was `0` or `1` | always asked. A heading or key that says "count", "size" or the like is believed |
| prose within an attachment | asked only under keys made of the words for a text | asked under any key but those for a file's name, type and the like |
| a parent under another spelling | the first 1,000 families were sampled, and three thresholds weighed | every family is looked up. The scan notes how names are written, so most inputs need no second reading |
| exports joined with no header | one family for one name | asked if the families' numbers start again, or the IDs take a new prefix |
| a database's escapes | asked only with tabs and pipes | also in CSV and JSON Lines. The study found that 16 of 992 mails with backslashes pass as escapes, and one that does not clears its file |
| a short packed file | taken for text | refused if it unpacks as one whole stream. None of 231,728 short pieces of real text in legacy charsets does |
| a mark that begins a row's text | dropped | asked, unless the row is a header or starts with a quote |
| an open last line of UTF-16 | asked if its bytes had the file's own separator | asked if they have any. That now takes in Devanagari, whose letters all have a tab's byte |

More questions needed a better answer than `--no-families`, which also drops the family column. So `--ignore-column` is new.

One refusal has them all: a question about families no longer ends the other checks, and an irregular row is read as `--irregular-rows` would read it, so that it hides none.
A row that cannot be parsed still does.

A flag that names one thing, such as a column or a file, is refused in every command if it is given two. Refusing every repeat came first, and broke callers that override a wrapper's `--cap` or `--format`, where nobody means both.
Wrapping each flag's value would have changed how help shows defaults, so the line is parsed a second time.

## What has no fix

| case | the two that are the same bytes | why asking would stop ordinary use |
|---|---|---|
| a bare line break before a line that is a sound row | `A3,And sign it` is a row, or the rest of `A2` | every sound CSV looks so |
| rows between two bare quotes, in a file whose other quotes are sound | one text of two lines, or two rows | 6 of 4,086 Enron mails read so with tabs, so nearly any such export of a thousand would be refused. With commas none of 15,456 texts does. The study found an inner line that reads as a row in 26% of real mails |
| exports in no order, with one numbering of IDs and no header between them | two exports, or one that was shuffled | any dataframe that was sorted by date or sampled looks so |

The second keeps a count: most quotes that run over lines must read as rows. It only adds refusals to RFC 4180's reading.

## What went wrong

- The first sketch for seams asked about any family whose rows lie apart. That is complete, and would refuse every shuffled table.
- Keeping every key of every attachment costs 16 bytes each, and `size` is in every row. A name is now kept until more rows have it than a group holds.
- `--escapes all` for JSON Lines also reached the lines that are made from Parquet, which have none.
- `--joined-families apart` had been taken, and had done nothing, in a file with one header. It now uses the seams, and is refused if there is none.

## Tests that were ported

Some cases had asserted that an ambiguous file is read unasked: counts, places and a helpdesk's numbers under "attachments", descriptions, counted families beside padded IDs,
and families that count twice. Each now asserts the question, and the same reading under the flag that it names. One case of code in a CSV got a backslash that no database writes, since the original is now asked about.
