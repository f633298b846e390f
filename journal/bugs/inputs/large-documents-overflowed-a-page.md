# A table of large documents raised Arrow's own error

**Found by** a model that tested Python at full size. 1,024 documents of 2.2 MB, standing together, gave "Uncompressed data page size overflows INT32_MAX".

**Cause.** Arrow ends a page only after a batch of 1,024 rows, and a page holds 2 GiB.

**Fix.** A batch has eight rows, which is 512 MiB at the largest size of a document.

| rows in a batch | processor time to write 3 million rows of 200 bytes, s |
|---|---|
| 1,024 | 0.10 |
| 16 | 0.18 |
| 4 | 0.39 |
| 1 | 1.1 |

**Not chosen.** Cutting the table by its size in bytes misjudges dictionaries and views, whose slices share one buffer.

**Test.** `test_large_documents_that_stand_together_do_not_all_go_in_one_page`.
