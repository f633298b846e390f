# A restore seemed not to put the register back

**Found by** a full run of the tests. `TestARestoreWritesNoCopyBackBeforeItHasEndedTheEarlierLedgers` waited an hour of simulated time for a cluster that said that its register was missing.
Of 252 further runs, 54 did not end within 12 s, where the rest passed.

**Cause.** The test's, and not the cluster's. It gave the restored ledgers the old ones' copies with `os.CopyFS`, and ignored the error. That call stops at the first file which exists, and a backup now brings one copy along.
Files are named by a hash of their key, which differs in each run. So in one run of four that file came before the register's three. The folders of a failed run showed that no restored ledger had any piece, so the refusal was right.
A real salvage copies file by file, and checks each.

**Fix.** The test does so too, and is strict again.

**Wrong guess.** That the backup was ahead of the last piece that had copies.
