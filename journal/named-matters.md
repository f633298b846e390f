# A matter has a name, and a copy takes an earlier row

*This still holds.*

## The problem

A model's study sent a second volume of real mail to `525c1981`. It was refused, since 138 of its 150 texts were known, most of them a bare footer. With `--only-new`, 142 then ran the model at home, unasked.
Which batches belonged together was [inferred](exact-records-of-rows.md), or said with `--same-matter` and a job's ID. Each later command took every batch's name, and `rerun`, `--since` and `audit --save` took only one.

## Where the name is

These were reasoned, and only the last was built.

| option | verdict |
|---|---|
| in the job's name, or a field of the directory | the operator would read a client's name, and could link its jobs |
| in the job's folder | a colleague's `results` would leave out a batch whose folder it lacks, in silence |
| a sealed object for each matter | it needs a second swap, beside the one that orders the lists |
| **in the header of the list's record of rows** | the lists are sealed, ordered, shared and guarded against races already, and outlive their jobs |

The price is that finding a matter takes all of the customer's lists. So a job's name is tried first, and `submit` refuses a name that both would have. A number, as many firms' matters are, may also start a job's ID, and then means the matter.

## A named matter is closed

An unnamed batch joins whatever it shares rows with. Under that rule one trial with another prompt would have put its rows, or its fields, into a matter's file, and one batch could have joined two matters that both count from 1.
So only its name adds a batch, and an unnamed one that looks like a batch is refused. A matter still takes in unnamed jobs, since the first volume is often sent before anyone knows of a second.

`--only-new` leaves out a document that has a row in any job. A matter's `results` would then lack those whose row is in another matter, or in a deleted batch. They count as copies instead.

## Copies

The study's 138 need no run: under `each` a row depends only on the bytes and the function.

| choice | the other way | why |
|---|---|---|
| the row is saved in the later job's folder | join at each `results` | every way of reading, and `finish`, then works unchanged, and the earlier job may be deleted |
| bytes are compared by digest, size and checksum | the digest alone | it takes CR, CRLF and `®` for one line break, and a model does not. The checksum covers the ID too, but a CRC is linear, so the two IDs can be taken out with no text at hand |
| the row names the result that it came from | a plain local row | a merge that leaves the original unchecked would have left its copies looking sound |
| after a rerun, copies take rows when the matter is read | `finish` for each batch | the rolls are enough, so it needs no input |

A text that only resembles a sent one can take no row, and may not be sent. Over a quarter of those is refused. With included columns the record's digest covers the columns too, so there the same letters pass for the same text: otherwise footers under different subjects would look like a changed export.

Within a matter an ID means one document, so volumes that each count from 1 would have replaced each other's rows with exit code 0. That is refused by the count that links unnamed batches: more IDs with unrelated texts than with the same.

## The question

It comes after rows are taken, and before the job opens. The first estimate timed 0.3 s of documents, as `plan` does, and said 2.1 and 2.4 s for 120 mails that took about 5 s on cores which tests shared. A long run now gets a fiftieth of its time for the estimate, up to 10 s.

## Found later, on real processes

| what happened | cause | now |
|---|---|---|
| Two volumes that each counted from 1, submitted to one matter at once, both exited with 0. Of 180 documents 120 had rows | Lists that opened after the survey were compared only by families, and not at all under `each` | A batch of the same matter with another text under any ID overtakes. The repeat judges it in full, so the count has no second copy |
| Two matters with equal IDs, submitted at once, refused each other under a function of whole families | That comparison ignored the names, which in turn are the answer | It passes over other named matters. Texts are compared elsewhere, so no budget depends on it |
| After a batch was deleted, repeating the latest whole export exited with 0, and the rows stayed away | The later batch had just those documents, and so passed for the job that was asked for | A job is superseded while its matter lacks any of the input's rows |
| `results` then exited with 7 for good | It missed two attachments that their mail had since lost, and that nobody could submit | Those do not count |

A batch with other fields is still taken, with only a note. To refuse it, `submit` would have to fetch and start the last run's function.

## Cost

One run each, on four shared cores of a host whose load was over 100, with a local cluster on the same cores.

| | seconds | of processor |
|---|---|---|
| 120 copies of Enron mails under DistilBERT, `--only-new` | 7.8 | 15.0 |
| the same with `--matter` | 4.0 | 4.0 |

| batches of 400-byte texts, built-in classifier; the second is half copies | 10,000 each | 100,000 each |
|---|---|---|
| first `submit` | 1.5 s | 4.9 s |
| second `submit` | 1.7 s | 9.6 s, 183 MiB |
| `status`, by the matter's name and by a job's | 0.06, 0.05 s | 0.09, 0.08 s |
| `results`, by the matter's name and by both jobs' | 0.28, 0.29 s | 1.6, 1.6 s |
| `audit` | 0.23 s | 0.57 s |
| Python's `Matter.results()` | | 2.1 s |

One job's 100,000 rows take 0.4 s, so a matter's take twice as long each. A fifth of that is the fold, and a fifth reads local rows.

## Tests

`TestARandomHistoryOfTwoMattersHasTheRowsOfTryAndSendsNoTextTwice` runs two matters with the same IDs from two profiles, and `-named-seeds` gives it more histories.
It first failed on 4 of 14, by its own fault: it put two unrelated documents in a group, under a function that sees all of its group.
