# Reading on all cores

*This still holds.*

`plan` took 13 s on 1 GB of JSON Lines, which Polars parses and hashes in 3.4 s. Only the parsing of JSON was shared out. Finding lines, checking, hashing,
all of CSV and DAT, and five sorts ran on one core.

All times are from a host with 32 cores and a load of 80 to 230, so they vary by a factor of two. Processor seconds are steadier.
The long input has a million documents of 1 KB, and the short one ten million of about 70 bytes. Each is 1 GB as JSON Lines.

## The bound

The long input takes 6 processor seconds, or 0.2 s on 32 cores. The fingerprint is one SHA-256 over every row in order, and that with the rest of a row's
bookkeeping takes 0.25 µs on one core: 0.25 s for the long input, and 2.5 s for the short.

## Scouts

| option | |
|---|---|
| Split rows on one core, and hash on the others | Not built. Splitting and checking a load file would stay on one core |
| Find rows' starts by counting quotes | Not built. Bare quotes, backslashes and DAT's þ break the count, and it would be a second parser |
| Scan parts apart, and merge | Not built. Later headers, the row above and the first ten problems would each need a rule for merging |
| Guess a row's start, and check the guess | Chosen |

A scout reads a block with the ordinary reader, from its first line. The scanner takes a scout's row only if it stands at the very offset from which the scout read it,
under the same header and below the same row. It reads every other row itself, so every refusal still comes from the serial path.
A guess inside a quoted text costs only the rows until the scout falls into step. A block has about 512 rows, and at most 32 are out.

Two checks depend on rows further up. A load file's signs became a set for each row. The check for odd rows runs as if no ID above excused one,
and a row that fails it so is left to the scanner.

`TestScoutsChangeNoFinding` compares all findings with and without scouts, on 200 seeded files. Of five conditions taken out in turn, it missed one, which now has its own test.

## Sorts

With ten million rows, each comparison missed the cache twice. Rows are now dealt into 4,096 buckets, each sorted with its keys beside it, for 4 bytes a row.
Four of the sorts only sought equal hashes, so a bitmap first drops the rows that have no like. The guess that one core would overlap those misses was wrong:
it took 1 s a pass, so that is shared out too.

## Parquet

Decompression is half of the conversion. Row groups could be decoded side by side, but a file may have only one, and a page may be of any size.
So at first one core decoded, and others spelt and wrote the lines. That alone took the long input from 12.6 to 8.1 s, and in a quieter minute from 6.1 to 4.1 s.

## `plan`

Seconds, with processor seconds in brackets. Before is one run, and the others are medians of three. Polars reads the file and counts its distinct IDs and hashes of texts,
in 1.4 to 2.3 GB. `plan` takes 120 MiB for the long input and about 920 for the short, as it did.

| | before | after | Polars |
|---|---|---|---|
| long, JSON Lines | 7.5 (12) | 1.9 (6.9) | 2.3 (4.4) |
| long, CSV | 6.8 (6.6) | 2.3 (7.7) | 2.0 (4.5) |
| long, Parquet | 17 (18) | 6.0 (16) | 1.5 (4.1) |
| short, JSON Lines | 80 (82) | 9.9 (40) | 5.3 (10) |
| short, CSV | 66 (66) | 12 (41) | 5.5 (8.5) |
| short, Parquet | 81 (84) | 15 (50) | 4.3 (6.8) |

## The other commands

On 1,000 documents each takes under half a second. On the short input, with scouts, in groups of 50 (`try` in groups of five), one run each:

| | seconds | processor seconds |
|---|---|---|
| `submit` | 55 | 190 |
| `submit` again | 52 | 142 |
| `try` | 55 | 91 |
| `finish` | 29 | 52 |
| `results` as JSON Lines, CSV, Parquet | 6.8, 9.4, 12 | 13, 15, 13 |
| `given` | 3.4 | 4.8 |
| `audit`, `status`, `jobs`, `rerun`, `cancel`, `delete` | under 0.7 | under 0.7 |

A quarter of `submit` went on the hints of short texts, which hashed 24 bytes and searched a sorted list at each place. A rolling hash and a map give the same hints
in 12 processor seconds for 45, and `submit` takes 49 s (160). The profile of `try` is flat, but for parsing the input a second time.

## Pages side by side, and less work for a short row

Each gain is from the profiles of `go test ./internal/cli -run '^$' -bench 'Plan$' -benchtime 1x -input FILE -cpuprofile p`, one before all four changes and one after.

| change | processor seconds before | after |
|---|---|---|
| Each column is cut into runs of pages by their headers, and any core decodes a run | 3.3 on the converting core, for the long input | 0.6 there, and 3.0 on others |
| Three letters rule out most cells as an ID's heading, where each short text met two regular expressions | 17, for short CSV | 2.1 |
| With no family column no families are sought, and copies are found once for all groupings | 10 in sorts, for short CSV | 3.3 |
| Records go by pointer, and the fingerprint takes 8 KiB at a time | 2.5 to 3.4 on the scanner's core | 1.7 to 2.1 |

Runs cross no row group, but a column's stream does, so one large group and many small ones are shared out alike. Pages that are decoded ahead take 12 MiB, and a larger one, as DuckDB writes, is decoded alone.

New inputs of the same sizes, at a load of 70 to 150. Seconds are the least, the median and the most of three, and processor seconds the median:

| | before | after | Polars |
|---|---|---|---|
| long, Parquet | 5.4, 11, 13 (15) | 2.8, 4.3, 8.6 (14) | 1.2, 1.3, 2.5 (3.8) |
| short, Parquet | 19, 22, 23 (55) | 14, 14, 17 (46) | 3.6, 4.4, 5.3 (7.1) |
| short, CSV | 13, 14, 14 (59) | 8.4, 8.9, 9.9 (32) | 4.4, 4.7, 5.1 (7.4) |
| short, JSON Lines | 14, 15, 25 (39) | 9.0, 17, 23 (32) | 5.2, 5.6, 7.2 (10) |

Short CSV's peak memory rose from 850 to 960 MiB, which is what the other short inputs take.

## Left

- Short rows take two to three times Polars' time, and Parquet three. Parquet's rows are still spelt as JSON, written to a file and parsed again, and the scan starts only once all are written.
- Documents in files of their own are still read on one core. A line of a text may read as a row, so no scout opens what a row names.
- Unpacking a compressed file, and converting an encoding, take one core.
- `submit` parses its input three times, and sorts its sketches on one core.
- A row that runs more than 1 MiB past its block is left to the scanner. 300 documents of 2 MiB take 4.5 s where they took 4.9, and 152 MiB where they took 70.
