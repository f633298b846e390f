# Rows above a header were left out in silence

**Found by** a model that tested the customer's commands. After `sort -u`, 25 of 40 rows stood above the header, and got no label.

**Cause.** A row passed for a title if any of its cells was empty.

**Fix.** A row with an ID and a content counts too. One is enough if its ID is a code and it has prose or a path.

So does a row of an ID and prose with any separator, for a short export of another shape. The rows that are still passed over are counted in the words on the format.

**Test.** `TestDocumentsAboveTheHeaderAreNotTakenForTitles`.

**Cost.** A title of that shape needs `--irregular-rows`.
