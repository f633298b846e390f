# A mailbox of 200 messages got one label

**Found by** a model that tested input files.

**Cause.** The line between messages had to have one form of sender and date.

**Fix.** It may hold anything, if a header follows.

**Test.** `TestAFileOfManyDocumentsIsKnownInAnyForm`.
