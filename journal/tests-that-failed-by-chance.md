# Tests that failed by chance, or could not fail

*This still holds.*

**The dishonest placer's test** demands that each owner be charged for exactly the keys in its replies. It was wrong twice.

- The entry that ends a job can also deal a copy, whose reply is sealed after the secret has gone: 3 runs of 52.

  | option | why, or why not |
  |---|---|
  | keep the secret until those replies are sealed | hands out a key that nobody needs, to please a test |
  | excuse what owners had bid for at the end | [tried before](bugs/tests/charge-with-no-key-in-the-dishonest-placers-test.md), and looser |
  | excuse the transcript's last draws that have no key | would also excuse a ledger that withheld them |
  | **the gate logs what it drops, and the test excuses only that** | chosen. The test also demands that no later request got a key. An operator gains the reason for such a charge |

  With planted bugs, the test failed a gate that withheld keys in mid-job, silently or with the log's line, but passed one that logged them only at the job's end. So it excuses only the last tenth of the draws.
  With sealing delayed by 1.5 s near the end, it passed 6 runs of 6, and excused a grant in one.

- The agent's hook dated a deal with an unknown receipt from the start of its connection, though a placer can replay one of an earlier connection: 1 run of 60.
  Dating all such deals from the machine's start would weaken every check of "no key after". The deal's number tells which connection's bid it answers, so that decides.

**The broken upload's test** gave its client 2 s of patience, and took any error for the planned cut. It now demands the code `unavailable`, and carries on until the cut has come.

**A time-out left servers running,** since it runs no cleanup. Tests now start processes through `lab/childtest`, which has Linux kill them with their parent.

**A known issue's script that crashed passed** as "did not show", and one that Python could not load passed as "shows". A script must now print its verdict, and exit with the matching code.

**A whole run on a very busy host** failed six tests by chance, and one for a real panic in reading a pipe's copy again.

| what failed | cause | now |
|---|---|---|
| a scene of the simulator, after five minutes | We suspected a mutex, but all points to slowness. It takes 12 s of CPU, and beside it scenes of 7 s and 8 s took 275 s and 242 s. | A hang is a fake clock that stands still for five minutes. A longer limit in all would only move the edge. The stacks that can stop the clock come last, since the log keeps only the end. |
| `submit --wait`, after three minutes | It was killed as the groups came in. Twenty workers must each compile the module first. | The three minutes count from the last new thing that a command said, within nine in all. |
| a blob "outlived the documents", and a customer survived the register's loss | An invitation that waits a second for the register goes to `archives/owners/`. | The first test allows that folder, and the second loses it too. |
| a job whose archive was removed was finished after a restore | Running ledgers write a lost blob again within seconds. | The test stops them first. |
| `cluster forget` knew no such placer | A placer that `up` stops may or may not sign off before the ledgers go. | The test has it crash. |

**The model of a crowd was seeded, but a map ordered its lines.** Sixty runs of one seed gave 79.6 to 91% of capacity, so one failed even a limit that had been lowered from 85% to 80%.
The seed now sets where each shard's line starts. Six seeds must each give 80%, and 85% on average: they give 81 to 90%, and 85.1%.
Shuffling each line by itself is another workload. It gave 91%, but 5 to 10% of the machines had no work in 16 minutes, where with one order all have some in 8. A machine kept its places in the other lines through its stint, and so had the next one too.
It now forfeits them. Of 12,000 machines, those with no work in ten minutes fell from 1,781 to none, and the six seeds average 85.8%.

## A plant that few seeds could show

"Logs that are behind the mark elect a leader" once needed 83 of its 300 seeds, and once was still uncaught at 183. Running it on those of the 300 that end in a loss, and on some 45 others, showed why: only plans in which every ledger is rolled back showed it, and those are one in six. Among those 50 or so, two runs failed as the test demands, and four more lost a whole job, which the simulator reports as a plain error. So 300 seeds held about 50 tries at one chance in 25, and the test could fail about one time in eight.

The plant now runs only on such plans, and the 300 counts the seeds that are run. What counts as caught is unchanged. A model that checked this noted that the five other plants with such a filter get more tries too, so a checker that grew weaker would be noticed later.

## A scene with no read to spare

`TestAMachineThatSleptThroughAKnownLossCondemnsNoLaterRestore` never ended in 7 of 96 runs at `3ca4a53a`, and 28 of 240 later. The first guess was a change to watermarks or musters, and was wrong. The job's status said that it was held for owners.

The scene had five owners, of whom one slept, and a job of eight reads with a limit of two. If the last room was that of an owner who had read the last group, the job waited an hour for the sleeper, as the manual says it should. So the test was wrong. It now has six owners, and the same steps and demands.

## A mock disk with negative room

`TestADiskWithLessRoomThanTheLimitGivesUpOldDataAndIsNeverLeftFull` panicked in its own mock. Parts are written side by side, and when the last came first, its hole made the file larger than the disk. The mock's room now stops at zero.

## A job with two keys

`TestARepeatedSubmitMendsALostKeyUntilTheJobEnds` failed in CI with "the store has no new key", and in 3 of 288 runs on a busy host. The first guesses were the product's: a sweep that takes the mended key, or a directory that is stale after a restart. Printing the keys showed two in every failure. An election in the first seconds had cut off the first try of the submit, whose key stays, unused, until the job ends. The test damaged whichever sorted first, and if that was the unused one, nothing needed mending.

It now damages all of them. Two other tests counted keys where they meant jobs, and are mended too.

## A hanging keeper that answered

`TestInACrowdAManifestIsReadFromTheStoreOnlyIfItsKeeperFails` failed once, and not in 28,000 more runs. The first guess, that a random ID chose another keeper, was wrong: the ID is fixed. When its caller gave up, the mock that hangs went on to its real supply, where a `select` has both the answer and the ended context if the goroutine is set aside just before it. With a pause put there, the test failed in 91 of 200 runs. The mock now returns when its caller gives up, and the test passed 200 of 200 with the same pause.

## A trial that a busy host did not finish

`TestAModuleOnWhichCompilerAndInterpreterDifferIsRefusedAndSpendsNothing` demanded that a module in Go agree with an interpreter. At ten times the host's cores, the interpreter did not finish a document in the trial's 15 s, and the command said so, as `trial-may-compare-nothing` describes. The sound module is now the two-faced one without its NaN, which takes no time to interpret. Two models that checked this noted that no test then showed a module with Go's runtime being compared in time. `TestAModuleInGoIsComparedWithinATrialsPatience` does, and CI runs it once the other tests have ended.

## How busy a host may be

Whole runs beside other work show the margin. At a load of about 300 on 32 cores, only the trial's test and the test of profiles failed, and the second had [found a leak](bugs/inputs/goroutine-profile-shows-secrets.md). At about 1,000, seven tests of `lab/independent` and one of `control` failed, all but one by running out of time. In that one a machine gave back a task whose input kept failing, which by the code it does after two minutes. No limit was changed for these.

To find more tests that assume one key for a job, a scratch build cut off every job's first submit after its key was stored. `cmd/capline`, `client`, `ledger` and `lab/independent` had no other.

## Varying the scenes

A scene of the simulator is a random trial, and its keys and lots also change with each build, since `entropy.go` names its streams by the callers' code. So a scratch build salted the streams, and each scene ran with a new salt each time. That found one failure in some 4,400 runs.

Repeats are a poor way to find a scene that fails once in a hundred. A second scratch build drew the delays of network, disk and store from 0.1, 1, 3 and 5 ms, where a scene has 1 ms for each. That turns a thin margin into a common failure. In some 3,200 runs it found four more scenes, none of which had failed with the usual delays.

| scene | failed | cause | now |
|---|---|---|---|
| `TestTheVerdictOnARollbackIsToldOnlyOnceNoShardCanDeal` | 5 of 48 salts | It held each key of a mark that ended in a shard's digit. The folder of all marks is named by a hash, which may end in it too | It matches the slash as well. Those five salts pass |
| `TestTheLatestDisksCanBeBackedUpThoughTheStoreHasRunOnWithoutThem` | 23 of 48, varied | [A backup that lost data](bugs/recovery/stranded-disks-and-unopened-restores.md). And the first history must be the longer, which with the usual delays it was by as little as one entry | The product is mended, and a third case shows that bug every time. The margins are about 20 and 100 entries. 0 of 72 |
| `TestACallThatADeletionOvertakesDoesNotBlameTheStore` | 4 of 120, varied | It took an escrow's routine check of the blob for the call's read | It passes over those checks. To count only reads under a call's context would have missed the archive's cache. 0 of 200 |
| `TestAJobThatIsBeingDeletedWithItsRerunHasLostNoRecord` | 10 of 150, varied | The rerun's archiving sometimes wrote its charges in time, and the status rightly counted them. Wrong guesses: the escrow's check again, and a late sweep | The store refuses those charges. 0 of 200, and 12 of 12 fail without the rule that it tests |
| `TestAPlacerThatIsCutOffAfterAVisitIsNamed` | 1 of 5, varied | A placer tells of visitors every two seconds, and the job ended sooner | It waits for the placer's next call. 0 of 16 |

The rarest plant of those measured, "keys leave before their entry commits", was caught by 8 seeds of 48, so 300 are ample.

**Most of the simulator's time was a queue.** Most tests with subtests did not call `t.Parallel`. So 26 tests ran one after another before any other scene began: 795 s of 995 in one run. All but one now run beside the rest.

## A payroll that docked the wrong result

`TestUsageAddsUpToTheTranscriptsWhateverFollows` failed in CI, and in 3 of 100 runs: usage had 400 results for 200 tasks, and the test's own reckoning 399. Two for each task is right. If both merged enrollments hold a task and neither has answered, the merge voids one attempt, and the owner's one vote may still come from that enrollment. The test docked it. It now docks only a result that came before its void.

The scene also merged two named owners, and demanded that this voided a result, which only chance made true. It now merges two who have agreed on one. A first version took them in the order of their reports, and failed in 106 of 200 runs, since a merged owner keeps the earlier name. The last passed 120 of 120.

## An image that rewrote a shared error

The race detector stopped `TestAnIdleGroupIsLeftWithOneSnapshotAndAnEmptyHead` in one of three full runs. An image of a node puts back all that its replica can reach. That included the store's last error, a sentinel which simulations in other tests read at the same time. An image now puts back the field that holds an error, and leaves the error alone.
