# Nobody could delete a revoked customer's jobs

**Found by** a model that tested the operator's tools. Their sealed documents and results stayed in the store for ever.

**Cause.** Only a customer could delete. An operator's way to do so was to reissue the token, which a revocation rules out.

**Fix.** `delete --operator` deletes a revoked customer's jobs, and no others, so an operator still cannot delete behind a customer's back.

**Test.** `TestAnOperatorDeletesOnlyARevokedCustomersJobs`.
