# A suspension of 3 s raised the limit of a job whose tasks take minutes

- **Found by:** a model that tried to break the fixes for suspensions.
- **Showed:** Four of 12 owners were suspended for 3 s, and went on with tasks of three minutes. Two minutes later those got new readers, and the limit rose from 4 to 6 of a cap of 8.
- **Cause:** An attempt was lost for good, though what lost it could end: a suspension of its owner or machine, a silence of 120 s, or a missing key. The time away also counted toward the most that it may be kept.
- **Fix:** Such an attempt is awaited again once its machine is given the list of what it holds, unless others have taken its place. Its time starts afresh: after silence only once, since a machine can bring that about.
- **Cost:** A machine that hoards a task can keep it for a second term by going silent.
- **Still counted as lost, on purpose:** an attempt that is kept past twice the time limit, or that its machine disowns, or for which a copy was paid out of spare reads, or that another machine of its owner's has taken over.
- **A second bug,** which the test showed: copies whose cards were still on their way to the log did not count against the spare reads. When many machines fell silent at once, the job spent those twice and raised its limit.
- **Tests:** `TestALongTaskThatItsMachineTakesUpAgainIsAwaited`, for both, and `TestAMachineCannotKeepATaskByComingAndGoing`.
