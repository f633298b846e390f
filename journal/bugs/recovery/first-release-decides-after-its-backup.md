# What the first release decided after its backup is lost with its ledgers (open)

**Found by** a model that compared the guarantees with the manual. An owner whom `990861d` revoked after a backup is active once that backup is restored.

**Cause.** That release kept no register, so only its ledgers' disks have the decision.

**Why it is open.** No later program can read what was never stored. If the ledgers are upgraded before they are lost, the register has everything, and the old backup restores rightly, as the script's control shows.

**Test.** The script of this name in `internal/lab/knownbugs`, which is expected to fail.
