# Several typed fields from one reading

*This still holds.*

## The problem
A prompt gave one label, and nothing could extract a date or write a summary. A model's study of `525c1981`, on FreeEed's public test set, found that two questions took two runs, which raised one owner's exposure
from 9 to 15 of 37 groups. A third would have been held.

## Options
| option | found |
|---|---|
| a rerun for each question | the above. A rerun of chosen documents would tell ledgers and readers which are responsive |
| one JSON object, whose keys the module writes | the study's prototype: valid JSON for 24 of 24 mails on a real cluster, with no disagreement. With SmolLM2-1.7B six or seven of eight were usable: one list looped, and one date was an address. Eight mails took 56 s, against 11 s for labels |
| **a message for each field, which all begin with the document** | chosen. No answer depends on another field, so a label has the score that its question alone would give, and one bad answer spoils no other. It costs each question's tokens |

The decoder already kept the longest prefix that two calls share, so it needed no marks. Fields are columns of the row, with declared types: before, a Parquet column's type followed its values, and a file with no date had no column of dates.

## Constraints
The model's own token is taken if the form allows it. Otherwise the vocabulary is searched, and only a token that would be the best so far is spelled and tested. That needs no index of spellings and no automaton over tokens, for any tokenizer.

The wording decided more than the constraints did. These are with SmolLM2-360M. The sets are small, and the wording was chosen on them.

| dates, in 14 texts that have one | right |
|---|---|
| only `YYYY-MM-DD`, tried on 2 | 0. It began with the day, and so gave the years 3122 and 3109 |
| also `March 14, 2001` and `14 March 2001` | 11 |
| **those, after the lead `Date:`** | 13 |
| those, after `The date is` | 9, and it gave none for three |

For both of two texts with no date, the first two of those gave a day of 2023 or 2024. So an optional date needs its year in the message.

| numbers: two planted in each of four texts of 36 KB | found |
|---|---|
| "Answer with only the number, in digits." | 2 of 8. It wanted to write a sentence, and counted `1234567890` when made to write digits |
| the same, with the lead `Answer:` | 6 |
| the leads `Number:` and `The number is` | 4 and 5 |
| **no instruction, and the lead `The answer is`** | 7 |

A quote matches any white space with any other, since mail breaks its lines where a model writes a space.

## Cost
24 mails of 1,000 tokens, with SmolLM2-135M on four cores of a busy host, in turn: `capline try` with one label field and with five.

| | five over one, in three runs |
|---|---|
| each question tokenized the document twice | 1.32, 1.19, 1.26 |
| **each splices its own tail onto the first's tokens** | 1.21, 1.10, 1.21 |
| the same, once a long run of tokens had become a third quicker | 1.21 to 1.42, with attention in floats |
| **and a file converted for attention in integers** | 1.07 to 1.37 in twelve runs, with a median of 1.21 |
| the same, on 64 other mails and four cores that nothing else used | 1.08 to 1.22 in ten runs, with a median of 1.14. A run of one field takes 9.8 s |

What is left is the host's: a question's 22 tokens fetch all of the weights, and in floats they fill two pieces of attention of 64 queries each. Reading all questions in one pass would take a mask that is a tree.

One field took what a prompt with `labels` does.

To measure it again, time `capline try MAIL --model FILE --params P --docs-per-group 1 --summary` with each file of parameters, on an idle host.

## Against PyTorch
`scripts/compare-generation` has PyTorch, in 32-bit floats, follow the summaries of 20 Enron mails token by token.

| SmolLM2 | same texts | other tokens | their gaps in PyTorch's logits |
|---|---|---|---|
| 135M, 16 bits | 20 | 0 of 457 | |
| 135M, 8 bits | 8 | 16 of 480 | median 0.10, at most 0.56 |
| the same, with attention in integers | 10 | 12 of 458 | median 0.06, at most 0.43 |
| 360M, 8 bits | 11 | 12 of 574 | median 0.06, at most 0.14 |

On 20 other mails, with today's converter:

| SmolLM2 | same texts | other tokens | their gaps |
|---|---|---|---|
| 135M, 16 bits | 19 | 1 of 473 | 0.008 |
| 360M, 16 bits | 20 | 0 of 615 | |
| 135M, 8 bits | 8 | 14 of 422 | median 0.11, at most 0.40 |
| 360M, 8 bits | 12 | 14 of 606 | median 0.13, at most 0.19 |

So the decoding is PyTorch's, and what differs is the rounding of 8 bits. The script first showed a gap of 8.8, since it took a bare space for the start of the next word's token.

## On a cluster
300 Enron mails, with three included columns and windows, gave a label, a boolean, a date, a list and a summary from SmolLM2-135M. Four owners read the 71 groups 142 times, so none disagreed, and the rows were `try`'s byte for byte.
The answers were as poor as the model: the date was the load file's in 195 rows, and against keywords the label had a recall of 19% and a precision of 13%.

It was repeated once native files had landed, from a folder of 300 `.eml` files drawn at random from FreeEed's set, with the five fields of the manual's example. `capline up` and six owners of one core each took three minutes, on four busy cores.
The 55 groups were read 111 times: once more for a late task, and no result was refuted. The audit verified it, and the file of rows was `try`'s byte for byte. Five attachments in Excel's old format got a problem, so both exited with 7.
Every mail had a label, a boolean, people and a summary, and 297 a date, which was the header's in 143. A second run, on a new cluster at `d313f8f8`, gave the same bytes with 113 reads and none refuted.

## Too long is a failure of its own
The first plan was to print a row with a mark in it, which needs nothing of workers. But `--wait`, `rerun --failed` and `finish` all go by a result's failures. An exit would have read as "the function crashed".
So a module may decline a document, under an ability, since an earlier worker would call that line bad output and disagree. The columns do not depend on `long`, or a run with windows could not complete one without.
