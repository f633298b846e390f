# An audit fails after a newer backup follows an older one

*A record of what was found at the commits that it names.*

A model that tested the operator's tools restored an older backup, audited a job that this had cancelled, and restored a newer backup. The next audit exited with 1: "contradicts the checkpoint".

That is no bug. The checkpoint was signed after both backups, and the manual says that restoring a backup older than a checkpoint fails its audits. The first restore signed an end of the record, and a digest of the results up to there. The second has charges and accepted results at those places. To keep the first record would drop acknowledged results and hide reads, and an audit that passed over a changed record would let any operator change one by calling it a restore.

The manual now names the case. `TestANewerBackupReplacesTheRecordThatAnOlderOneCutShort` shows that the fuller record wins in either order.
