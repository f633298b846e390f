# The faults of 59ac79b, and their tests

A test that passes today shows little unless the release fails it. So the tests that drive only the command were also run with that release's program in place of today's.

In the last column, **yes** means that it failed on the fault itself, and *earlier* that it failed before reaching the fault, for want of a command or message.
**Ported** means that the test was copied into that release's source, changed only where it names what the release lacks, and failed there on the fault itself.
A dash means that it was not run, because it rests on code that the release lacks. Tests are in `cmd/capline` unless a package is named, and `Test` is left off their names.

## The cap, results and secrets

| fault | test | the release fails it |
|---|---|---|
| an owner's number is given twice | `ledger`: `NothingThatLastsDependsOnWhatTheRegisterLacks`, `AJobThatFinishesWhileTheRegisterLacksItsOwnerOutlastsRestoresWithHerBudget`; `WithTheLastRelease` | that release makes the second's data |
| an archive has a merge that the register lacks | `ledger`: `AnArchiveWithALostMergeOpensWholeAndTakesLaterOnes`; `WithTheLastRelease` | the same |
| three profiles have three budgets | `EveryProfileAndProgramOfACustomerHasOneBudget`, `OfSubmitsThatRaceOneSendsEachDocument` | **yes** |
| false memory or speed chooses the checker | `policy`: `TwoOwnersCannotChooseTheirCheckerByLyingAboutMemory`, `FalseSpeedAtMostDoublesAnOwnersShareOfLots` | **ported**: 59 of 60 forgeries, and 3.4 times its share |
| one owner parks tasks; a worker under `ulimit -v` says nothing | `policy`: `OneOwnerWhoGivesEverythingBackHoldsNoJob`; `sandbox`: `AMachineWithFewAddressesSaysSoBeforeAnyModule`; `AWorkerWithFewAddressesSaysThatItIsUnableAndIsDealtNoModule` | **ported**, the first and the last |
| a forged summary | `client`: `AGroupsForgedSummaryIsNeverShown` | **ported** |
| a policy refunds, skips a merge or changes the cap | `kernel`: `AHostilePolicyBreaksNoPromiseAndPassesTheAudit`, `ThePolicyCanReachNothingThatWritesToTheKernel` | - |
| a headline gives one run's exposure; a deleted rerun hides an overrun | `EveryRunShowsTheExposureOverAllRunsEvenOnceTheLastIsDeleted` | **yes** for the first, *earlier* for the second |
| overwritten packs spend the budget | `DamagedInputStopsItsJobByNameUntilItIsPutBack` | **yes** |
| placers can replace blobs | `TryStoreNamesWhatAStoreOrItsCredentialsLack` | *earlier* |
| a deletion leaves packs, or a key | `control`: `Cluster/AJobDeletedDuringItsUploadLeavesNoPack`; `ledger`: `ARestoreKeepsDeletionsAndQuotasAndDestroysTheKeysOfTheJobsThatItEnds` | **ported** |
| a wrong clock cancels uploads; a wrong leader is not named | `sim`: `Seeds` and `PlantedBugsAreCaught`; `clock`: `OneWrongClockNeverMakesAnythingSeemOlder`. None sets a real process's clock | - |
| `--only-new` leaves out new texts under old IDs | `checkOneBudget`, on each release's recorded profile | **ported**, for that one step |
| a sandbox passes `--memory`, and has the environment | `sandbox`: `ALargeImageStaysWithinTheMachinesMemoryWhateverACallWrites`, `ASandboxHasNoEnvironmentAndEveryThreadIsFiltered` | **ported**, the second |

## Jobs that stop

| fault | test | the release fails it |
|---|---|---|
| four owners are held | `policy`: the `FourOwners` tests | **ported**, three of them |
| a cancelled job cannot take the advised terms | `AJobThatNobodyReadGivesWayToTheTermsThatItAdvises`; `cli`: `EveryCommandThatAMessageAdvisesExistsAndIsRunByATest` | **yes** |
| `rerun --failed` exits with 7 after `finish` | `WhatIsAdvisedForMissingLabelsGivesThem` | *earlier* |
| replaced ledgers are not found | `ledger`: `ServersWhoseConfigsNameOnlyReplacedLedgersFindTheCluster` | **ported** |
| a frozen placer fails logins | `console`: `TheOtherPlacerServesEveryLoginWhileOneIsFrozen` | **ported** |
| a full store is "whole" | `TheStatusNamesAStoreThatTakesNoUploads` | **yes** |

## The store

| fault | test | the release fails it |
|---|---|---|
| idle writes | `ledger`: `AClusterThatOnlyAnswersQuestionsWritesNothing` | **ported** |
| versions pile up; a quoted `If-Match` | `AClusterWorksOnAStoreThatKeepsVersionsAndWantsBareETags`; `blob`: `SwapsLeaveNoVersionBehind` | **yes** for the second, *earlier* for the first |
| one write a second to a key | `TheStatusNamesAStoreThatCannotKeepMarks` | **yes** |
| the way back does not work | `WithTheLastRelease/TheChangelogsWayBackWorks` | it runs that release |
| the manual says that any one disk is enough | The manual was mended. `ledger`: `OneDiskThatLaggedServesNothingUntilItIsSalvaged` holds it to that | - |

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
