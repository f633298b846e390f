# A lost handout erased a forbidden reader

- **Found by:** a model that tested reports.
- **How it showed:** The store lost a deleted rerun's handout. Its finding vanished, and the audit said `verified`.
- **Cause:** What was inferred from the charges was taken for the whole truth, and kept until the next merge.
- **Fix:** The status, `given`, the dry run and the audit say that the record is incomplete, and each call looks for the handout again. `exposure_incomplete` alone would have refused reruns whose charges are whole, so `charges_kept` tells those apart.
- **Test:** `TestALostHandoutIsAdmittedUntilItIsPutBack`.
- **Cost:** A rerun that an earlier release deleted looks the same, so its job's audit is `partial` after any later merge. Each status asks the store once for each missing handout.
- **Open:** `cluster status` does not name the blob, since nothing records that it was ever written. If the charges are lost too, the audit warns and is `verified`, as after a restore: `audit-verifies-with-lost-charges`.
