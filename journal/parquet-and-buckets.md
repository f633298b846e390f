# Parquet, buckets and standard input

*This still holds.*

## Problem

Data teams keep documents as Parquet in buckets, and Capline refused both. A new source must not give known documents a second budget, nor read them by other rules.

## The library

Each in a program that copies a file, over 5.2 MB for one that only imports `net/http`:

| library | adds | allocates at start |
|---|---|---|
| **parquet-go** | 9.6 MB | 0.16 MB |
| arrow-go's `pqarrow` | 48.8 MB | 1.09 MB |

`capline` grew from 53.3 to 60.4 MB. `--version` takes 31 ms before and after (medians of 25, on a busy host), and 1 MiB more.
It is at v0.32.1. That asks for a newer zstd, which would change packed groups and the models' module, so `go.mod` excludes that version.

Three faults are in both versions:

- It panics on a page of lists that has no values, which pyarrow 27 writes. A test with tiny pages found that. The reader passes over such a page, and checks each column's count of values.
- It prints a warning on standard error, even with `--json`, for each page of text that fastparquet has padded. The rows are right, and it has no switch.
- Its LZ4 decoder doubles its buffer without end on a damaged page: 5 of 12 damaged files ran out of memory. Each LZ4 page is now unpacked once beforehand, and 120 of 120 are refused.

## Reading

**Rows become JSON Lines in the scratch file that compressed inputs already use.** Groups are read in a secret shuffle, so reading Parquet in place would decode a page of about 1 MB for each document.
And every rule about columns, families and nested attachments now holds for both formats, with no second copy.

It costs room in `TMPDIR`, and [one more pass](reading-on-all-cores.md). At first `plan` on 200,000 documents (201 MB as JSON Lines) took 2.2 s of processor time, and 3.2 to 3.4 s from Polars' Parquet.
Lists of floats and bytes that are not text are written as a mere `true`, so that embeddings and images take no room.

- A partitioned table has some columns only in its folders' names. Those are added, or partitioning by family would have split every family in silence.
- Parts must be alone in their folder. A Delta table's parts include deleted rows, which only its log tells. One rule covers that and Iceberg.

**A bucket is downloaded into one scratch file,** objects end to end, and the folder's code reads from that. A temporary folder would have needed no new code, but a crash would leave it in plaintext.
Reading objects in place would fetch each three times. Each range asks for the ETag that was listed, so a rewritten object cannot be half of each version.
The host's role is used only on request, as for servers: the usual chain of credentials ends in a call to a metadata address.

## Writing

Modules declare fields' names, not their types. Guessing from the first rows fails on a job whose first rows have no result, or whose first scores are 1. Declaring types would leave out every module that exists.
So rows go to a scratch file while their types are learnt, and are then written. `try` on those 200,000 documents takes 3.5 s of processor time for 1.3 MB of Parquet, and 3.6 s for 10.0 MB of JSON Lines.
The cost is that two files of one job, as from `--since`, can differ in a type.

IDs are integers if all of them read back as the same text and the input did not call them strings. Keeping the exact width would have served only Parquet, and pandas and Polars join across widths.

## What real tables broke

The first tests had small IDs and texts that compress well. These came from random 62-bit IDs, and from each tool's own habits:

| input | what happened | now |
|---|---|---|
| a sound LZ4 page that shrinks less than threefold | v0.32.0 unpacked it into a new buffer and then read the old one, from its pool. IDs and families came out as 0. All nine such files were refused, but for false reasons, and only by luck | v0.32.1. Unpacking pages ourselves was no option, since the library's page headers cannot be made from outside |
| IDs or parents of 2⁵³ or more as floats: a pandas column with a gap, or DuckDB's `HUGEINT` | changed IDs, or split families if some other parent matched, with exit 0 | refused. The digits are gone, so nothing can mend it |
| `DECIMAL(38,10)` families beside integer IDs | `5.0000000000` did not name document 5 | a whole decimal is an integer |
| `set_index("id")` on evenly spaced IDs, in pandas 3 | the IDs are only a note in the footer, so a column such as `doc_no` became the ID | the note is read |
| half floats and Polars' `Int128` as IDs | their raw bytes passed for text | refused |
| JSON Lines partitioned by family | no families | the folder gives the family. It gives no other column, since a folder such as `content=web` would change texts that earlier releases read |
| an unused column of intervals or empty dicts in a frame | pyarrow's exception | it goes as text |

One table sent again as CSV, JSON Lines, a frame, bytes, or 1,100 parts in a bucket found its job, and under other IDs or in part it was held.

## A wrong guess

The first test of damage expected any flipped bit to be refused or harmless. But a footer and a page's header have no checksum, and flips there gave sound files with other IDs.
