# The guard against formulas changes no number, and no ID unasked

*This still holds.*

**Problem.** CSV put an apostrophe before any `-`, `+`, `=` or `@` at a cell's start or after a separator. An embedding became `[0.03,'-0.01,…`, and 20 of 1,000 random IDs in
base64 no longer joined with the input. Nothing said so.

**Numbers.** Exempting cells that parse as JSON misses `[-0.1 -0.2]`, `-1,5` and a list inside other text. Exempting each piece between any two separators is unsafe: a spreadsheet
that divides `a;-1,2+cmd|…` at `;` runs the rest. But one that starts a cell after a separator also ends it at the next of that kind. So that piece is judged, and left alone if it has only
numbers, brackets and separators. A seeded test divides 50,000 guarded cells in seven ways, and finds no formula that names anything.
A spreadsheet may still work out `-1 -2`. And under the wrong separator, a number that ends a cell joins the next cell, as it did before.

**IDs.** Guarding loses labels in a join, and not guarding runs an opposing party's file name. So the command refuses, and `--exact-ids` or `--guard-ids` chooses.
The IDs are checked before the first row, or a pipe would get half a table and `try` could fail after hours. For `try` that is a further pass over the input: on 200,000 documents of 1 KB under the built-in function,
5.1 s of processor time against 4.0 (means of three, on a loaded machine). Either flag, or another format, skips it. A hook in the scan would make it free.

**JSON Lines,** with 300 rows of which row 250 has a problem:

| a sound row's `problem` | Polars 2.2 | pandas 3.1 |
|---|---|---|
| absent, as before | drops the column in silence | right |
| `null` | fails | right |
| **`""`** | right | right |

A field of a row with no result stays `null`, since a module declares no types, and `0` would be a false value. If the first 100 rows are all such, Polars fails aloud until it is given `infer_schema_length=None`.
