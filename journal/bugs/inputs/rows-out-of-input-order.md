# Rows were out of order where there were families

**Found by** a model that tested the customer's commands. 190 of 200 rows were not at their place in the input.

**Cause.** Rows came in the order of groups, and nothing kept a document's row.

**Fix.** The job's roll has each one's. `results`, `finish`, `try` and `Labels` hold a group back until its documents are due. The groups are as before, so interrupted uploads carry on.

**Test.** `TestRowsAreInTheOrderOfTheInput`.

**Cost.** Rows that wait are in memory: all of them, if every attachment stands at the end of the input. A job of an earlier release gets its roll from the same `submit`.
