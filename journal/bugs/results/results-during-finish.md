# A `results` under way showed rows that `finish` then replaced

**Found by** the model that made [the first fix](finish-changes-rows-already-delivered.md), as what that left.

**Cause.** A local row wins because it was there first, and nothing made it so. A reader looked in the folder and then at the cluster, so a save could fall between. A row could also arrive, and be shown, between the last look of `finish` and its save.
And with the job's own function `finish` did not look again at all, though a rerun of the job, or a `finish` of the run that it completes, may have another.

**Fix.** A reader fetches the cluster's results first, waits until no save is under way, and then reads the folder. Every `finish` holds a lock from its last look to its save, which all runs of an upload share.
So the reader sees the saved rows, or `finish` sees all that the reader did. The system drops a killed process's lock. A reader opens the lock's file only to read, and goes on if it cannot.

**Cost.** A reader may wait for one look. If `finish` is paused just then, the reader gives up after a minute, or longer for a large job, and says why. An interrupted `finish` of a job that has later runs loses what it ran since its last save.

**Tests.** `TestARowThatIsReadWhileFinishSavesStays`, `TestNoRowIsShownBetweenTheLastLookOfFinishAndItsSave`, `TestFinishWithTheJobsOwnFunctionGivesWayToOtherRuns`.
