# An empty bzip2 part was refused as not UTF-8

**Found by** a model that tested the clients. It came from an empty partition.

**Cause.** bzip2 was known by the mark of its first block, and an empty stream has none.

**Fix.** The mark of its end counts too.

**Test.** `TestThePartsOfATableAreNeverOneDocumentEach`.
