# Rollbacks that no witness saw

- **Found by** the model that built the muster, which listed these cases.
- **Showed:** Owners who knew nothing of the lost time ended the wait, and a job was dealt twice.

| the owners who answered | outcome |
|---|---|
| had no reply in the lost time | Fixed. Their heartbeats had brought them watermarks, which only a restored cluster looked at. A machine now shows its latest in each heartbeat and answer, and the directory's log judges it before any muster ends. |
| could not write their folders | Fixed. A failed save backdates `worker.json`, which needs no room. A worker that starts on such a file, or cannot write it, says that it is unsure. Its stamps can still prove a loss, but it does not count, in a muster or after a restore, until a heartbeat's reply says that nobody is awaited. |
| had lost their folders, and joined again | Fixed. The enrollment tells a new machine that its owner is awaited, and it is unsure likewise. |
| were offline, or their folders went back too | No fix. |
| had disks that were read-only, and are writable at the next start | No fix. No byte or date on them differs from a machine's that was switched off. |
| were none, since the cluster knew no owner | No fix. |
| ran under `73d01d6` or earlier | No fix. That release gave them nothing to keep. |

**Why there is no fix.** Take two worlds. In one the servers are switched off at the moment of the copy, and on again a day later. In the other they run for that day, and are then put back.
In each of the last four rows, the servers and every machine that answers have the same bytes in both. So any rule acts alike in both. The promise of progress makes it deal in the first, and so it deals in the second.
Only a record outside all of them could tell, such as a second store that never goes back.

- **Tests:** `TestMachinesThatHadNoReplyProveALostDecision`, `TestAMachineThatMayHaveForgottenIsNoWitness` and `TestARecordThatAFullDiskLeftBehindIsKnownAtTheNextStart`. `TestARollbackThatNoWitnessSaw` shows what is left.
- **Cost:** If most owners join afresh during a muster, as containers without a volume do, earlier uploads wait for `cluster vouch`. A rollback that lost only decisions now stops the cluster. Workers of `c84e5ac0` do none of this.
- **Not chosen:** The directory could discount every machine that is newer than the start. But after a restore, so is each that joined after the backup, and those have their watermarks.
- **Avoided:** An old copy that is started by mistake would hand out watermarks of its own, which would stop the latest disks once they were back. So heartbeats get none during a muster or after a verdict.
