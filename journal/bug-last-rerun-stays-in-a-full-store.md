# An upload's last rerun cannot be deleted alone from a full store (open)

- **Found by:** a model that fixed [the deletion of all runs](bug-full-store-refuses-delete-of-rerun-documents.md). Another wrote a trigger.
- **Showed:** `delete` exits with 5 and names the store's answer, and the rerun's archive stays.
- **Cause:** the run's charges must be saved before its archive goes, or its readers would get a new budget.
- **Test:** the script `last-rerun-stays-in-a-full-store`, which is expected to fail.
- **Why it is open:** saving the charges with every archive would avoid it, at a cost to each rerun. That was not tried.
