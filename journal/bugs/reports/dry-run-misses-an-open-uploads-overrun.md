# A merge's dry run said "within the cap" of what a cancel made an overrun

- **Found by:** a model that read [the report of a broken upload's overrun](../ledgers/k5.md).
- **Cause:** A job whose upload is open is judged by its whole cap, and by the share of what arrived only once it ends. The dry run gave only the first.
- **Fix:** It gives both, the second as `cap_groups_so_far`, and says that the owner is over the cap if the upload goes no further.
- **Tests:** `TestADryRunTellsOfAnOverrunThatAnOpenUploadWouldLeave`, and `TestCluster/AJobIsDealtAsFarAsItIsUploaded`.
