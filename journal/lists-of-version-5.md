# A text is sought under any ID, and what cannot be told is refused

*Partly replaced by [sent-before.md](sent-before.md) and [exact-records-of-rows.md](exact-records-of-rows.md).*

Three rounds of fixes each taught the record more cases, and it still sent whatever it could not judge. Lists of version 5 know more, and where a list cannot tell, `submit` now stops and names a flag.

## The search

A list had three hashes of each text, which were sought only under its ID. The widest, the core, has any width, so seeking it everywhere would take a pass for each width.

- Each text now has an *anchor* of 8, 16 or 32 letters, with its place in the core. Anchors and runs are sought at every place of every row, through a sieve. A hit says where the core would be, and prefix sums check that at once.
- An anchor has 32 bits and a core 48. With 100 million texts on each side, of 1,000 letters, that is one false match in about 100,000 submits. A run alone, at 48 bits, would match by chance dozens of times at 3 million, so it counts only once the export is known to be the same. Such a match keeps a row on the customer's machine, and loses none.
- A *heart* is the core without a prompt or a stamp whose numbers differ by row. It finds a text that was stamped both times.
- The input is read once for each 524,288 listed texts, whichever lists they are in. Lists of `c84e5ac0` are searched by their runs, and by as many widths as a budget allows.

Indexing the input by its least hashes would need no further pass. It was not built, since it misses a mail inside a long reply.

## What went wrong on the way

- A few words counted too easily. Among texts of up to twelve words from a vocabulary of fourteen, another matter was refused. A short text now counts only if it is much of its row. `c84e5ac0` has a milder form under a text's own ID: in its recorded data "birthday birthday" is the core of one text, and lies within another.
- Three rows made a text boilerplate, and [three custodians' copies were sent](bugs/budgets/stamped-text-with-three-copies-is-sent-again.md). [Form letters](bugs/budgets/another-matter-with-several-templates-is-refused.md) were taken for restamped copies.
- `--fresh-budget` with another `--name` carried on a job that was uploading, as a reading of the code had suggested. It now makes its own.

Whether a shared text is a document or boilerplate is a judgement, by thresholds that were tried only on made-up texts. [Known issues](../docs/known-issues.md) has what is still missed.

## Cost

3 million made-up documents of about 300 bytes, as JSON Lines, on a local cluster. One run each, on 32 cores under a load of 150 to 1,000, so processor time says more than the clock.

| submit | `c84e5ac0` | now |
|---|---|---|
| the customer's first | 83 s of processor, 42 s, 379 MiB | 113 s of processor, 70 s, 358 MiB |
| another matter, after that one | 80 s of processor, 43 s, 386 MiB | 479 s of processor, 474 s, 389 MiB |

With one bit for each hash in the sieve, in place of three, the second took 531 s of processor, and 204 s under a lighter load. It grows with the input's size times all that the customer has sent.

A list has 60 bytes a document, where it had 40. Memory did not grow, since sketches wait in a scratch file, of 44 bytes a document. The 529 MiB that one submit once took did not come back.
