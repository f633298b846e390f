# Lists counted toward no quota

Found by a model that tested the ledgers. A customer with a quota of 2 MiB had stored 20 MiB.

**Cause.** Only jobs were counted.

**Fix.** The directory's leader measures a customer's lists in the store as it admits a job, at most once a minute unless it is about to refuse. In between it adds the parts that it is offered. A job's own list counts from the next job on.

**Test.** `TestListsOfSentDocumentsCountTowardTheQuota`.

**Cost.** That listing. `customers list` includes the lists only from a customer's first submit under the present leader. A refused submit has stored its list already, which stays until its upload is given up.
