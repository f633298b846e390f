# A Parquet part that descends from results was left out

**Found by** a model that tested frames, Parquet and buckets. 40 of 100 documents got a row, with exit code 0.

**Cause.** One key in the footer made a file Capline's own, and Arrow hands a schema's keys on to any table that is made from it.

**Fix.** Parquet and JSON Lines share one rule: nothing with a column of texts or paths is results. A file that another library wrote again is not results either if it has further columns, since one of them may be a text under an unusual name.

**Test.** `TestAPartWithTextsIsNeverTakenForResults`, and `test_a_table_that_was_made_from_results_is_read`. The older test's results had a column named `text`, so it now has real ones.

**Cost.** Results with fields that another program has saved again are no longer left out. The folder is refused, and names the file.
