# A model reads mail as a person does

*This still holds, but PDFs and archives are now read: see [native files](native-files.md).*

## The problem

A model got a mail's source from its first byte. One warm sentence in base64 was labelled as its encoding, an attachment had no row, and nothing showed a problem.
Headers did as much harm. These are DistilBERT's tokens before the body, in 6,043 mails of the SpamAssassin corpus:

| | median | most | mails with 128 or more | 256 | 512 |
|---|---|---|---|---|---|
| the source | 849 | 7,523 | 6,014 | 5,898 | 4,263 |
| extracted | 63 | 158 | 27 | 0 | 0 |

## Where to decode

| option | result |
|---|---|
| in the models' module | an attachment cannot have a row, since a document gives one record. Volunteers would get every PDF, and could label none |
| skip transport headers, and give a problem to a row whose body was never reached, as a model's study proposed | leaves base64 and attachments |
| for every function | changes what existing modules get, and `submit` followed by `rerun --function` would be refused |
| **before sealing, for a module that declares `extracted`** | chosen. The models' module declares it, so its hash changed, and earlier jobs keep the module that took raw mail |

The scan stays as it was, and only notes which rows an extractor takes. A second input is then made from the first. So a repeated `submit` can still look for an earlier
release's job in the raw one, and each form gives the other for the record of sent documents. The texts go to a scratch file once, because an input is read about five times, and later extractors will be slower.

An unreadable attachment is an empty document in its group, and the job's folder says why. Leaving it out of the groups would have needed a second kind of row in the roll, the order and every reader.
Having the module fail on it would have said "crashed", and advised a rerun that cannot help.

A Go program makes its own groups and names the documents that it keeps, so it calls `Extract` itself, and the wrong form is refused. Extracting behind its back would have changed the IDs that `Keep` and `Finish` take.

## What a person sees

| question | chosen | why |
|---|---|---|
| what is mail | a header that only mail programs write, in a file or a cell | Maildirs and the public corpora have no `.eml`. A printed mail that begins "From:" is left alone, as is a letter that begins "Received: 3 May" |
| a long list of recipients | follows the body | cutting it would hide counsel from a review for privilege |
| plain text or HTML | the one with most words | the plain one is often a pointer to the other. The text has 95% of the words that Python's `email` finds in the plain body for 5,014 of 5,057 mails, and the worst of the rest are alternatives |
| charsets | UTF-8 if the bytes are, and otherwise the declared one | enmime guesses from the words by default, and converts twice a mail that a table's cell has converted once |
| HTML | x/net's tokenizer | enmime's converter splits a word at each tag, and adds `*` or `.` to bold text |

The corpus's 6,046 mails give 47 attachments and 39 inline images. 23 rows are unreadable: 11 images, 4 binary files, 3 attachments that are cut short, and 2 attachments and 3 mails that are damaged.

## Cost

`capline plan` on four cores of a busy machine, in turn with `525c1981`, three times each:

| input, under a model | `525c1981`, which only scans | extracted and arranged |
|---|---|---|
| 4,110 mails, 20 MB | 0.5 to 3.9 s | 0.9 to 4.0 s |
| 102,750 mails, 500 MB | 1.1 s, 87 MB | 6.5 to 6.9 s, 170 MB |

The first run of each compiled the module. A raw upload pays for the extraction too, since both forms are recorded. A model takes far longer for each mail than either.

## What went wrong

- A mail that a script had put on one line passed for a header with no body, and lost all its words. Mail needs two lines.
- With no empty line after the header, enmime takes the first paragraph for part of the last field. A stray line now stays in the header only if a field of mail follows it.
- enmime does not report a last part that is cut short, so half an attachment got a label. Its closing boundary is now looked for.
- Lines that end in CR alone were not mail at all, which generated variants of one mail showed.
