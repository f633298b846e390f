# A submit passes on an old store before any machine is back

- **Found by** the model that built [the stop](bug-colleague-resends-upload-lost-with-the-store.md).
- **Shows:** A profile that never saw a lost upload sends its documents again, unwarned.
- **Cause:** The stop needs proof that the store was old.
- **Tried:** Each customer was also stopped once while the inquest was open. That closed the case. But it refused the first submit after sound restores, in three tests and three bugs' scripts, since their fleets were away or had no watermarks. So it was taken out.
- **Not tried:** To take the submit, and hold the job if a machine then proves the store old.
- **Fixed, the second half:** Only a customer's first submit was stopped. Each profile now keeps the last loss that it was told of, and the cluster stops it until that is the latest. `TestEachProfileFromBeforeAnOldStoreIsStoppedOnce` shows it. It costs a file in the profile, and two optional fields in calls.
- **A profile that gets the customer's key after the loss** is not stopped for itself, or a program that starts with a new one each time would never get through.
