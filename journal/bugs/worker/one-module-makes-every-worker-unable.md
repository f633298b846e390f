# One customer's module made every worker `unable`

**Found by** a model that tested workers.

**Cause.** Three mistakes. A group's time limit that ended while a process started was taken for the two minutes that a start may take.
Any failure of a sandbox was the machine's fault, though a module can end its own process. And the count of faults, which doubles the rest, never fell.

**Fix.** A start blames its own limit only if its caller's context is still live; compiling had the same mistake. A sandbox that fails is the job's fault: the machine gives the task back,
leaves that job out of its bids for 15 s, doubling to 10 minutes, and runs the trial that needs no job. Only if that fails is it `unable`. Good work resets both counts.
Such a fault also made the machine check every job's data again, and now only that job's.

**Tests.** `TestACallersTimeLimitThatEndsWhileAProcessStartsIsNotTheMachinesFault`, `TestASoundJobFinishesBesideEachKindOfBadOne`,
`TestAJobsFaultIsTheMachinesOnceATrialFailsToo`, `TestGoodWorkBringsTheRestsBackToTheShortest`.
