# A size or a count of attachments refused a sound export

**Found by** a model that tried to break [the fix for numbers among words](attachments-numbers-among-words.md). Beside IDs that are numbers, `report.pdf (12 KB)`, `Yes (2)`, `2 children`, and `3-4` under "Family Size" needed `--no-families`.

**Cause.** That fix, and the one for ranges, took any number in such a cell for an ID, also one with a unit or under a heading that measures.

**Fix.** A size is dropped before the cell is divided, and those two forms are counts. Under a heading that measures, neither a range of bare numbers nor a number among words is an ID.

**Test.** `TestSizesAndCountsOfAttachmentsAreNoIDs`.

**Left.** Other words beside a number still need the flag, which the refusal names.
