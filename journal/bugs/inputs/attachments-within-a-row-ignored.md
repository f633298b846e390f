# Attachments within a row of JSON were ignored

**Found by** a model that tested input files. An email's `attachments`, each an object with an ID and a text, got no label, with exit 0. Where those objects named other rows, the families were split.

**Cause.** Only the plain values of an array were weighed.

**Fix.** The search for other families reads the objects under a key such as `attachments` or `children`. It refuses one that has a text and no row in its family, or that names a row of another family.

**Not chosen.** Weighing every member of every array as a column would refuse mail for its recipients and its files' types. A bare number names no row, since helpdesks number attachments apart.

**Test.** `TestAttachmentsWithinARowAreNotLeftOutOrParted`.
