# Tests that failed by chance

**Found by** CI, and by models that repeated whole packages and single tests on a machine at a load of 100 to 400. Five of the causes were in the product.

## An endless group could occupy every worker
`TestResultsExitsWith8OnlyIfItWroteTheRows` gave a group that never ends ten minutes. Its copies could reach all six workers before eleven other groups were accepted.
`2872a1f` gives it 3 s, after which each worker is free again. The test asserts what it did, and eleven accepted groups put the merged owner over the cap of ten whoever drew them. Another model checked that.

## The sandbox's chores ran on the module's time
**How it showed.** In `TestAParkedGroupIsGivenUpAndNamed`, `submit` refused a sound module for passing `--function-time 1s`.

**Cause.** The limit on starting begins when the sandbox says that it has compiled. Only then did it collect the compiler's garbage and load its system call filters.

**Fix.** Both come before that answer. At a load of 250 to 400, six starts of the probe took 25 to 81 ms before, and 6 to 31 ms after.
The limit still runs by the clock, so a process that gets no core for a whole second passes it.

**Test.** `TestASandboxsOwnChoresAreDoneBeforeItsModulesTimeBegins`.

## A sound cell in a folder could read as missing or damaged
**How it showed.** `TestACellThatCameFromABucketIsConvertedOnceWhoeverRaces` got "blob not found" once in 1,500 runs.

**Cause.** A cell's value is the name of its one file, and a swap renames that. A signal, such as Go's own for preemption, cuts a listing into several system calls.
A rename between two of them shows both names or neither. `7781b03` reads cells in the same way: with a reader signalled every 20 µs, 7,655 swaps gave 218 reads of "not found" and 181 of "must hold one file".
The register takes a missing cell for its zero value, and a mark that is missing twice counts as lost.

**Fix.** A listing that has not exactly one value is repeated, up to ten times. The same trial then gave no false read in 8,002 swaps. An empty or damaged cell costs those listings.

**Test.** `TestAListingThatASwapToreIsNotTakenForTheCell`. The test of conversion no longer excuses "must hold one file".

**Wrong guess.** That the conversion was at fault. A plain cell showed nothing until its readers were signalled.

## A charge that a worker never heard of
**How it showed.** `TestAMatterIsRunRevisedMendedExtendedAndAuditedUnderOneCap` twice found an owner charged for one group more than its worker had logged.

**Cause.** The test demanded equality unless a run had been cut short. But a key is charged before it leaves, and a reply that is lost is sent again only while its job runs.
A worker that moves to another placer can lose one, and a ledger withholds one whose job has ended or whose lead has moved. Such a charge errs on the safe side of the cap.

Which of those befell the two runs is not known, since their workers' logs were not kept. With workers or servers paused at random, 26 of about 3,400 small jobs ended with charges
that no worker had logged 3 s later. All were in two trials on a busy machine, and none had fewer logged reads than it needed, so only spare copies went unheard.

**Fix.** `checkExposure` reads each finished run's transcript, and lets pass only the tasks that the run dealt to that owner and never had an answer to.
For all else it demands equality, as before. A model that checked it saw that those had no bound, so they count toward the fiftieth of all reads that may go unheard, as they did. It cannot tell why such a task went unheard.

**Not chosen.** Keeping an ended job's secret until its last replies are sealed. That would give out keys that nobody needs, and would close only one of the ways.

## A machine overslept its way back to its first placer
**How it showed.** `TestMachinesSpreadEvenlyAlsoAfterAPlacerDiesAndComesBack` waited a minute in vain, once, at a load of 200. 300 repeats passed. Stopped three times for 3 s, it failed 11 of 16 runs.

**Cause.** A placer that is behind for half a second tells its machines to keep quiet for a minute, and an idle machine thought of moving only when it woke to probe. `7781b03` does the same.
Besides, the tests' haste shortened the first wait between tries and not the longest, which a machine starts with once every placer has turned it away.

**Fix.** A machine that is away from its first choice wakes when its next try is due, and haste shortens both waits. The test is unchanged, and passed 16 of 16 with those stops.

**Cost.** While placers are crowded, a displaced machine makes its first two tries on time, where it waited up to a minute for each.

**Wrong guess.** That the longest wait was the whole cause. Shortening it alone left 8 of 16 failing.

## A host wrote to the store after it had closed
**How it showed.** `TestEmptyDisksNeverStartAGroup` could not remove its blob store's folder, once, at a load of up to 800. 730 repeats on a calmer machine passed.

**Cause.** A call for a mark, and the store's trial, run beside their caller, since a hung mount heeds no context. `Close` waited for neither.
A ledger's process ends right afterwards, which is no worse than a crash, but a test goes on to remove the folder.

**Fix.** `Close` waits for them, for at most 3 s.

**Test.** `TestCloseWaitsForWritesToTheStoreUnlessTheyHang`.

**Cost.** A ledger whose mount hangs takes 3 s longer to stop.

## A short stall of a shard ended `delete` with 5
**How it showed.** In `TestCluster/DeletingRemovesEveryBlobAndKeepsTheID`, and in two tests of the command line: "shard 1 has not caught up with the directory".

**Cause.** After 2 s without the shard a deletion had a problem, and a client gives up as soon as it hears of one. An election on a busy machine was enough. `7781b03` does the same.

**Fix.** It waits 15 s for the shard. That [left out archived jobs](../scheduler/delete-of-an-ended-job-outwaits-no-stall.md) at first.

**Test.** `TestADeletionOutwaitsAShortOutageOfItsShardAndNamesALongOne`.

**Cost.** With a shard that is really down, `delete` says so after about 16 s, where it took 4.

## Three tests that were wrong
Each asserts what it did.

| test | cause | change |
|---|---|---|
| `TestAReplayCannotBringBackAnInvitationThatARestoreLost` | If the register takes over a second, the invitation goes to an annex too. The test removed only the register, so the restore, and not the replay, brought the operator back. With the register blocked during the invitation it fails in the same way | It removes the annexes too, and passes with that block |
| `TestAnEditThatWaitedForARestartTakesOutNoLaterToken`, and the others that use `start` | A reading of the store that takes over 2 s gives the tokens known before, as it should. With stops of 3 s, 4 of 13 runs failed | They read on a stopped clock. 20 of 20 passed with those stops |
| `TestCopiesHaveTheTimeOfTheGroupsThatTheyWouldFill` | By reading: its limit of a second also bound the module's start | It sets the limit after the start |

## Waits that ran out at a load of 800
Besides that deletion, six tests gave up in the same run. None showed a hang.

| test | when it gave up |
|---|---|
| the three of `lab/independent` | Their six minutes for the whole test ended while they were still going from step to step. One restore alone took 45 s |
| `TestAJobWhoseResultsWouldFillTheLedgers...` | 19,834 of 20,000 groups were accepted, at 90 a second |
| `TestCluster/AJobIsDealtAsFarAsItIsUploaded` | 14,870 of 32,778 were, at 108 a second |
| `TestDataMakesRoomForDataThatIsListedBeforeIt` | It logs nothing, so this is the least sure. It compiles a module within its minute. Stopped for five sixths of the time it passed 9 of 9, in 24 to 60 s. The room of displaced data is free at once, so the two files cannot keep displacing each other |
