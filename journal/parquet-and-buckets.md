# Parquet, buckets and standard input

## Problem

Data teams keep documents as Parquet in buckets, and Capline refused both. A new source must not give known documents a second budget, nor read them by other rules.

## The library

Each in a program that copies a file, over 5.2 MB for one that only imports `net/http`:

| library | adds | allocates at start |
|---|---|---|
| **parquet-go** | 9.6 MB | 0.16 MB |
| arrow-go's `pqarrow` | 48.8 MB | 1.09 MB |

`capline` grew from 53.3 to 60.4 MB. `--version` takes 31 ms before and after (medians of 25, on a busy host), and 1 MiB more.
It is at v0.32.0, since v0.32.1 would also change the zstd that packs groups and the models' module.

Three faults are in both versions:

- It panics on a page of lists that has no values, which pyarrow 27 writes. A test with tiny pages found that. The reader passes over such a page, and checks each column's count of values.
- It prints a warning on standard error, even with `--json`, for each page of text that fastparquet has padded. The rows are right, and it has no switch.
- By its source, its LZ4 decoder doubles its buffer without end on a damaged page. That was not run, and is not mended: such a file should end the command for lack of memory, before anything is sent.

## Reading

**Rows become JSON Lines in the scratch file that compressed inputs already use.** Groups are read in a secret shuffle, so reading Parquet in place would decode a page of about 1 MB for each document.
And every rule about columns, families and nested attachments now holds for both formats, with no second copy.

It costs room in `TMPDIR`, and one pass on one core. `plan` on 200,000 documents (201 MB as JSON Lines) takes 2.2 s of processor time, and 3.2 to 3.4 s from Polars' Parquet.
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

## A wrong guess

The first test of damage expected any flipped bit to be refused or harmless. But a footer and a page's header have no checksum, and flips there gave sound files with other IDs.
