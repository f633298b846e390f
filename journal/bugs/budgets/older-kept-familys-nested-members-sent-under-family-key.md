# Under `--family-key`, nested members of an older kept family were sent

**Found by** a model that tested the fixes for second budgets.

**How it showed.** Rows that named a kept attachment by its Bates number were sent.

**Cause.** An earlier release's folder has the members' IDs, and not their keys.

**Fix.** Such an input is refused, until `--other-matter` or `--send-kept` names that job.

**Test.** `TestAKeptFamilyStaysKept/if_an_older_list_lacks_its_name`.
