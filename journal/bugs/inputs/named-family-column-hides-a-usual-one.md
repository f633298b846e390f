# `--family-column` split families that another column named

**Found by** a model that tested frames, Parquet and buckets. 40 families went into 100 groups.

**Cause.** Files of JSON Lines have no header, so all counted as one export, and a column that tied some rows vouched for all.

**Fix.** A column with a usual name is asked about if an export fills it, and never beside the named one. So is any column of a file that lacks the family column, unless a file that has the family column has it too.

**Test.** `TestOneFamilyColumnDoesNotVouchForRowsThatHaveAnother`.

**Not used.** Judging each file by itself would refuse Spark's parts, which leave out nulls, whenever one has no family.
