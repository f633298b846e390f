# One placer without the store stalled a job that has data

**Found by** a model that tested workers.

**Cause.** A machine left its placer for want of input only while it held a task, and it holds none until it has the data. An empty span was taken to mean that no placer would do better.

**Fix.** Data that does not come has the machine look for another placer, and it does not go back to its first choice until it has the data.
The fault may be the job's, which every machine meets at every placer, so it moves after tries 1, 2, 3, 5, 9 and then every 16th, which is about four times an hour.

**Test.** `TestAMachineGetsDataElsewhereWhenItsPlacerHasLostTheStore`.
