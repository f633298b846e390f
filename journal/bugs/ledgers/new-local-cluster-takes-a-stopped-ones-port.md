# A new local cluster takes a stopped one's port

Found by CI: the Python test of a restore stopped its cluster, and `up` then failed with "address already in use" on a guard port.
Another test's cluster had been founded in those two seconds. A user with two local clusters can meet the same.

**Cause.** A stopped cluster holds no guards. New clusters avoided ports with a connection in TIME_WAIT, on the guess that a server
which has just stopped leaves one. It does only if it closed a connection first, and for a minute.

**Fix.** That rule is gone. Each port has a link, in the temporary folder, to the folder of the cluster that took it. A new cluster takes
a port whose link still leads somewhere only if no other is free. The links do not outlast a cleaning of the temporary folder.

**Test.** `TestAStoppedClusterKeepsItsPortsUntilItsFolderGoes`.
