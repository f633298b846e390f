# K24: a DAT overlay leaves spreadsheet formulas live

**Found** in the project's own records. It breaks no promise, and **stays**.

**Cause.** CSV and TSV put an apostrophe before text that a spreadsheet could run. DAT [does not](../../overlays.md).

**Why.** A DAT file is loaded into a review platform, which matches each row by its exact ID and stores each cell as it is. An apostrophe would part a row from its document, or end up in a label. `results --help` says which formats
have none. For a spreadsheet, write CSV or TSV.
