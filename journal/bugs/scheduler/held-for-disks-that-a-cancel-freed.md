# A job stayed held for two minutes after a cancel had freed the disks

**Found by** a model that tested the fixes to data. Workers had disk for one job's data. That job was cancelled while a task of it ran, and the next stayed `held (owners)` for 105 to 131 s, with advice to resume.

**Cause.** A worker kept unlisted data for a running task, and did not look again when the task ended. It took one failed try to release the room and another to fetch.
Each change of the list hurries a try, and each try doubles the wait, so both waits were soon a minute.

**Fix.** Data that only tasks keep is released as the last of them ends, and declined files are then tried at once. A call to hurry that comes during a try is no longer lost.
The release does not consult the placer's list, which is empty on a new connection.

**Left.** A worker takes up to 10 s to learn of a cancel. Data that is still listed, but later, gives way only at the next try after its task ends, which may be 90 s off.

**Cost.** One pass over the machine's data files for each event.

**Test.** `TestDataIsFetchedOnceTheTaskThatKeptItsRoomHasEnded`. Its first form raised the wait by changing the list a dozen times, and passed without the fix, taking longer than a worker needs to learn of a cancel. It now starts at the longest wait.
