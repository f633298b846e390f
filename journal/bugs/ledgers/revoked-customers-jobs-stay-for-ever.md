# Nobody can delete a revoked customer's jobs

**Found by** a model that tested the operator's tools. Their sealed documents and results stay in the store.

**Cause.** Only a customer can delete. An operator's way to do so is to reissue the token, which a revocation rules out.

**Tried and undone.** `abe3526` added `delete --operator`, for a revoked customer's jobs alone, and it worked. But it mended no promise: it was a feature, and gave operators a new right to destroy data.
The manual says to have the jobs deleted first.
