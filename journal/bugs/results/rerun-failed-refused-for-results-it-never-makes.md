# A rerun was refused for results that it never makes

Found by a model that tested the ledgers. `rerun --failed` of 1 group of 80 exited with 6.

**Cause.** The quota counted every group of the upload.

**Fix.** The order says how many groups are left out, and the quota counts the rest, each as an average one.

**Test.** `TestARerunReservesResultsOnlyForTheGroupsThatItRuns`.

A strict bound was tried first. No server knows a group's documents, so one group could hold nearly all, and the refusal stayed.

**Cost.** A rerun of unusually large groups could pass the quota, which was [fixed later](rerun-of-large-groups-passes-quota.md). The order has one more field.
