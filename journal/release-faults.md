# The faults of 59ac79b, and their tests

*A record of what was found at the commits that it names.*

A test that passes today shows little unless the release fails it. So the tests that drive only the command were also run with that release's program in place of today's.

In the last column, **yes** means that it failed on the fault itself.
**Ported** means that the test was copied into that release's source, changed only where it names what the release lacks, and failed there on the fault itself.
**Cut down** means that the whole test stops earlier there, for want of a command or message. So its steps up to the fault were made a test of their own, which failed on that release and passed on today's. [bug-k37.md](bugs/ledgers/k37.md) names those tests.
Tests are in `cmd/capline` unless a package is named, and `Test` is left off their names.

## The cap, results and secrets

| fault | test | the release fails it |
|---|---|---|
| an owner's number is given twice | `ledger`: `NothingThatLastsDependsOnWhatTheRegisterLacks`, `AJobThatFinishesWhileTheRegisterLacksItsOwnerOutlastsRestoresWithHerBudget`; `WithTheLastRelease` | that release makes the second's data |
| an archive has a merge that the register lacks | `ledger`: `AnArchiveWithALostMergeOpensWholeAndTakesLaterOnes`; `WithTheLastRelease` | the same |
| three profiles have three budgets | `EveryProfileAndProgramOfACustomerHasOneBudget`, `OfSubmitsThatRaceOneSendsEachDocument` | **yes** |
| false memory or speed chooses the checker | `policy`: `TwoOwnersCannotChooseTheirCheckerByLyingAboutMemory`, `FalseSpeedAtMostDoublesAnOwnersShareOfLots` | **ported**: 59 of 60 forgeries, and 3.4 times its share |
| one owner parks tasks; a worker under `ulimit -v` says nothing | `policy`: `OneOwnerWhoGivesEverythingBackHoldsNoJob`; `sandbox`: `AMachineWithFewAddressesSaysSoBeforeAnyModule`; `AWorkerWithFewAddressesSaysThatItIsUnableAndIsDealtNoModule` | **ported**, the first and the last |
| a forged summary | `client`: `AGroupsForgedSummaryIsNeverShown` | **ported** |
| a policy refunds, skips a merge or changes the cap | `kernel`: `AHostilePolicyBreaksNoPromiseAndPassesTheAudit`, `Scripts/news`, `ThePolicyCanReachNothingThatWritesToTheKernel` | **ported**, the last. The others need today's kernel, so the three probes ran there, with assertions: 10 groups under a cap of 2, a lie accepted from two owners whose merge was skipped, and 9 groups once the cap was overwritten |
| a headline gives one run's exposure; a deleted rerun hides an overrun | `EveryRunShowsTheExposureOverAllRunsEvenOnceTheLastIsDeleted` | **yes** for the first. **Cut down** for the second: an owner had 110 groups under a cap of 100, and after the deletion no job listed an overrun |
| overwritten packs spend the budget | `DamagedInputStopsItsJobByNameUntilItIsPutBack` | **yes** |
| placers can replace blobs | `TheDocumentedPoliciesRunAClusterAndKeepPlacersToJobs`, `TryStoreNamesWhatAStoreOrItsCredentialsLack` | **cut down**, the first: under that release's policy a placer replaced a pack, a manifest and a slot |
| a deletion leaves packs, or a key | `control`: `Cluster/AJobDeletedDuringItsUploadLeavesNoPack`; `ledger`: `ARestoreKeepsDeletionsAndQuotasAndDestroysTheKeysOfTheJobsThatItEnds` | **ported** |
| a wrong clock cancels uploads; a wrong leader is not named | `OneLedgerWithAWrongClock`; `sim`: `Seeds` and `PlantedBugsAreCaught`; `clock`: `OneWrongClockNeverMakesAnythingSeemOlder` | **ported**, the first. The upload was cancelled in 8 runs of 8. A leader two days off kept the lead, submits exited with 5, and the status said that it did not answer |
| `--only-new` leaves out new texts under old IDs | `checkOneBudget`, on each release's recorded profile | **ported**, for that one step |
| a sandbox passes `--memory`, and has the environment | `sandbox`: `ALargeImageStaysWithinTheMachinesMemoryWhateverACallWrites`, `ASandboxHasNoEnvironmentAndEveryThreadIsFiltered` | **ported**, the second. The first needs today's pool, so its module ran on real workers with `--memory 384MiB`: that release's sandbox took 497 MiB, and today's 273 |

## Jobs that stop

| fault | test | the release fails it |
|---|---|---|
| four owners are held | `policy`: the `FourOwners` tests | **ported**, three of them |
| a cancelled job cannot take the advised terms | `AJobThatNobodyReadGivesWayToTheTermsThatItAdvises`; `cli`: `EveryCommandThatAMessageAdvisesExistsAndIsRunByATest` | **yes** |
| `rerun --failed` exits with 7 after `finish` | `WhatIsAdvisedForMissingLabelsGivesThem` | **cut down**: "every document that was sent has a sound label", and exit 7 |
| replaced ledgers are not found | `ledger`: `ServersWhoseConfigsNameOnlyReplacedLedgersFindTheCluster` | **ported** |
| a frozen placer fails logins | `console`: `TheOtherPlacerServesEveryLoginWhileOneIsFrozen` | **ported** |
| a full store is "whole" | `TheStatusNamesAStoreThatTakesNoUploads` | **yes** |

## The store

| fault | test | the release fails it |
|---|---|---|
| idle writes | `ledger`: `AClusterThatOnlyAnswersQuestionsWritesNothing` | **ported** |
| versions pile up; a quoted `If-Match` | `AClusterWorksOnAStoreThatKeepsVersionsAndWantsBareETags`; `blob`: `SwapsLeaveNoVersionBehind` | **yes** for the second. **Cut down** for the first, on today's mock: one job left 127 old versions, and three idle minutes made them 5,369 |
| one write a second to a key | `TheStatusNamesAStoreThatCannotKeepMarks` | **yes** |
| the way back does not work | `WithTheLastRelease/TheChangelogsWayBackWorks`, and `TheChangelogsWayBackWorksOnABucket` beside it | they run that release. The second enforces each release's policies, and fails at the next upload if that step is left out |
| the manual says that any one disk is enough | `ledger`: `OneDiskThatLaggedServesNothingUntilItIsSalvaged` holds the product to the new words | no test fails there. That release stopped safely too, and only `docs/guarantees.md` was wrong |

## Files

| fault | test | the release fails it |
|---|---|---|
| the eight exports and folders that were misread | `intake`: `AnExportInDoubtIsRefusedAndThenReadWithTheFlagThatWasNamed` | by `try`, it reads all eight with exit 0. Today two give the right rows, and six are refused with the flag to pass |
| a formula after `;` or a tab | `cli`: `OnlyFormulasAreChangedForSpreadsheets` | by `try`, it leaves four live |
| CSV under another extension | `AFileIsNeverWrittenInAFormatThatItsNameBelies` | **yes** |
| a header or a second spelling becomes an owner | `NoHeaderAndNoSecondSpellingBecomesAnOwner` | **yes** |
| invitations are lost on a full disk | `InvitationsThatCouldNotBeWrittenAreReissuedUntilTheyAreUsed` | **yes** |
| documents of 64 MB pass 512 MiB | `TheLargestDocumentsAreSubmittedWithin512MiB` | **yes**, now |

The release passed that last test in three runs of four, with peaks from 450 to 529 MiB. With six documents it still passed one of five. Today's peak is 267 MiB, so the test now demands 416.

## The first reproductions, run again

| case | today |
|---|---|
| a lost invitation | The job is archived, and opens whole after the restore. Its new owner keeps her number, and a rerun counts what she read. This row is from the test above. |
| a lost merge | The job opens whole after each restore, and the 35 results that the later merge made dependent are marked. |
| a deletion during an upload | It is pending, and then no pack is left. The upload's sealed list stays, as it must. |
| one lagging disk | The cluster stops and says why. A salvage gives all 6,000 results. |
| four owners, three ways | All finish, in 8 to 28 s. |
