# The restore of a salvage waited out no fault of the store, and some ended its jobs

- **Found by** the recorder, whose store answered 503 during a restore. That was first put down to the recorder, and to `backup --salvage`, which never asks the store.
- **Showed:** On SeaweedFS behind a proxy that answered 503 for 10 s, `restore` exited with 5 after 64 ms, and advised running it elsewhere. If only the read of a claim met the fault, it wrote folders in which the running job had ended, and said to restore again if that could be mended.
- **Cause:** Each read was tried once, apart from the S3 library's quick repeats. Two reads also took any error for an answer: that of the claims, and the second of a missing mark, which said "has lost the mark".
- **Fix:** The comparison with the marks is repeated for 30 s, by the rule that an input's bucket has for faults that may pass. Every failed read counts as an unread store, so nothing is written while jobs are running.
- **Tests:** `TestASalvageOutwaitsAPassingFaultOfTheStore` and `TestALastingFaultOfTheStorePassesForNoLoss` begin an outage at each read in turn. The second first had only 503, and so passed without the fix to the claims: the repeat met the outage at a read that was judged rightly.
- **Cost:** Where the store refuses connections, the command takes 30 s longer to give up. A damaged claim now stops the restore of a salvage with running jobs, and is named, where it ended them.
