# `--follow=LIMIT` exited with 5 on a healthy cluster

**Found by** a model that tested the customer's commands. The limit passed while the rows of a job that had ended were being counted.

**Cause.** The count ran under the limit on following.

**Fix.** The limit ends with the following.

**Test.** `TestATimeLimitEndsWithTheFollowing`.
