# A missing line gave documents each other's labels

**Found by** a model that tested workers. Four documents got the next one's label, and the fifth the summary.

**Cause.** Nothing in a module's output shows where its summary begins, so its lines could not be counted. Under `each` the summary became the label too.

**Fix.** In formats 3 and 4, and on the customer's machine, the summary must be what `summarize` makes of the lines. With no `summarize`, `combine` is asked whether a summary begins up to three lines earlier or later.

**Test.** `TestALineTooFewOrTooManyFailsOnlyItsOwnDocument`.

**Cost.** One more call for each of `run`, except for a single document with fields. It was not measured.

**What failed.** The first rule for `combine` refused a sound module whose summary was an unsorted list. It now also wants `combine` to make nothing of the lines before the border, and `TestASummaryNeedNotBeAsCombinePrintsIt` holds it to that.

**Still open,** as `summary-like-labels-hides-a-missing-line`: such output is the same bytes as a sound module's, and only a new interface could tell. A stored result is checked, and its rows shown as `unmatched`, only if its summary is empty or starts with a record.
