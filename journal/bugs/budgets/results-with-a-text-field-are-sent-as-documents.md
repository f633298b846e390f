# Results with a field `text` were sent as documents

**Found by** a model that tested the clients. All 60 went out under a new budget, some to an owner whom their job excluded.

**Cause.** A table was either results or documents, and any text made it documents. The fix of `bug-part-made-from-results-is-left-out.md` had just carried that rule over to Parquet.

**Fix.** A table with an ID, `label`, `problem` and texts could be either. The folder is refused until the file is moved, or `--is-document` names it.

**Test.** `TestWhatCouldBeResultsOrDocumentsIsNeitherSentNorDropped`.

**Cost.** Such results in Parquet used to be left out with no question.
