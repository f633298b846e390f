# One resent upload held all of its customer's new jobs

**Found by** a model, on real processes.

**Cause.** An upload that nobody read may be sent again, but a lost history may have read it. The directory did not know which new upload sent it, so it held them all.

**Fix.** The client names the unread uploads with which a new one shares documents, and only such a one waits.
The list of jobs to release would not do, since it lacks those that were released before. A client that cannot tell, as with a fresh budget, is held by customer as before.

**Test.** `TestAResentUploadHoldsNoOtherOfItsCustomer`, which also demands that the resent one waits, twice.
