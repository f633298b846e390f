# Reading millions of documents with their families whole

*This still holds.*

## The problem
A family must land in one group even when its rows are far apart, as they are in an export sorted by date. Every mistake must be
found before the first upload, and submitting 3 million documents has 512 MiB in all, so intake gets under half of that.

## Options
Measured on 3 million rows of 200 bytes of text, about a million families, page cache warm, a lightly loaded 32-core host, one run each.

| design | families | check | read | peak RSS |
|---|---|---|---|---|
| maps of IDs and families; hold rows until their family is complete (`experiments/intake-buffered`) | adjacent | 4.5 s | 1.7 s | 399 MiB |
| | scattered | 5.3 s | 5.5 s | 967 MiB |
| **32 bytes of offset and hashes for each row; fetch rows by offset** | adjacent | 5.7 s | 1.0 s | 139 MiB |
| | scattered | 7.1 s | 6.3 s | 135 MiB |
| the same, from JSON Lines | scattered | 16.1 s | 16.3 s | 210 MiB |

The buffered design is a little faster to check, partly because it computes no fingerprint. But it holds text, so its memory grows
with the size of the documents; the index does not. The index's price is one random read for each scattered row, which was not
measured on a cold disk. A flat folder of 500,000 empty files took 5.5 s and 4.3 s, in 53 MiB.

**A wrong guess.** The index holds about 120 MiB at most, and the first run peaked at 232 MiB. The scan was not the cause: it left
the collector's target at twice its own peak, and the second pass filled that with garbage. One collection between the passes
gave 135 MiB. JSON Lines makes garbage during the scan too, and stayed at 210.

## One pipeline
Offsets need a seekable file of bytes. So a folder is first listed into a scratch file, and UTF-16, Windows-1252 and pipes are
first copied into one. After that there is one scanner, one grouping and one fetch for all formats.

## Why not encoding/csv
It cannot quote with `þ`, so DAT needed a splitter anyway. It also has one switch, `LazyQuotes`, for two things: accepting
`say "hi"` in a bare field, which TSV exports need, and accepting a quote that is never closed, which swallows the following rows
without a word. One splitter serves all dialects and does only the first.

## Choices against silent errors
- The separator is the one that makes a row into a valid header. No statistics over the data are involved, and title rows and
  Excel's `sep=;` line need no code of their own.
- The fingerprint hashes content, not sizes and dates. It costs a full read, which also proves that every file is readable.
- Paths cannot leave the load file's folder by default. Otherwise a row from the other side of a lawsuit could name a private file
  and have it sent to volunteers. The first check was on the path as written, which a symbolic link in an unpacked delivery
  walks past. Links are now resolved, for folders too. Remembering the last file's real folder keeps that to one `lstat` a file:
  100,000 files took 1.4 s of CPU, against 1.4 and 1.5 s before. `os.Root` was not tried: it refuses absolute links, and links from
  one root into the other.
- `NULL` and `N/A` in a family column would have made one giant family.
- Undeclared encodings are not guessed. At first their bytes were passed on, since documents may be in any encoding. That was
  wrong: Excel's plain CSV with ASCII IDs silently got other labels than its UTF-8 twin. Assuming Windows-1252 would do the same to
  Shift-JIS. So text in a load file must be UTF-8 or have its encoding named, and `--encoding raw` is for those who mean bytes.
- Results were once compared only with the input's own name, and only by `try`. The scan already has every document's file in hand,
  so it now refuses an output that is any of them.

Of 141 re-saved variants of four small samples (CSV, TSV, JSON Lines, DAT), every one that kept the documents' text gave the same
groups or an error. Bare carriage returns as line ends are the one ordinary form that is refused.

## Reading on all cores

With the real client behind it, intake was the limit of a submit: sealing and uploading 3 million documents takes 1 s, and
`capline submit` took 32 s, nearly all of it in `encoding/json` on one core, once for each pass. The second pass now reads stretches
of groups ahead in parallel, for every format, and the first pass parses JSON Lines a block at a time in parallel. The host's load
average was 140 to 350 on 32 cores, so the parallel rows are pessimistic.

| `capline submit` of JSON Lines | 3 million documents of 250 bytes | 100,000 of 10 KB |
|---|---|---|
| one core | 31.9 s, 237 MiB | 45.8 s, 91 MiB |
| second pass in parallel | 23.3 and 24.9 s, 631 and 588 MiB | not run |
| both passes, and the client's buffers bounded (see `client.md`) | 15.8 and 17.8 s, 309 and 359 MiB | 14.4 and 12.9 s, 262 and 251 MiB |

The first pass over a folder or a load file still runs on one core.
