# A plain restore on a copy of the store stops the original

- **Found by** the model that built [the proofs of an end](../../rollback-stamps.md#a-copy-from-just-before-a-restore).
- **Why it stays.** To the original, that is the same as a true restore followed by a rollback to just before it: the same disks, store and machines. The restored cluster may have run its uploads again, or acknowledged a merge, so to serve on could pass the cap.
- **Weighed, and not built.** The proof could be held back until the restored cluster has dealt or decided something. That spares only an idle copy, and a machine that leaves before then would prove nothing of a true rollback.
