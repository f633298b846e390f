# A rehearsal on the real store ends a cluster that is down just then (open)

**Found by** a model that read the fixes for restores, and shown on real processes by another. The real ledgers were stopped for a restart, and never served again.

**Cause.** A restored cluster [ends the old one](../ledgers/old-ledgers-return-and-take-over.md) unless that answers through the store within 10 s.

**Why it is open.** The commands, the configs and the store are those of a true restore, whose old ledgers are silent too. A longer wait only moves the line, and delays every restore.
Letting the old ledgers serve again is the bug that passed the cap. Nothing acknowledged is lost beyond what a restore loses: the rehearsal is now the cluster, or a salvage of the real disks can be.

The script's steps are those that the manual of `7781b03` gives for a true restore: `restore`, stop the old ledgers, start the new ones. So asking at `restore` whether the old ones serve would refuse that too.
A flag for the true one would stop every written procedure in a disaster, and a rehearsal of the procedure would pass the flag.

**Test.** The script of this name in `internal/lab/knownbugs`, which is expected to fail.
