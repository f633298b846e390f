# How the known issues of recovery ended

A model's study sorted 27 of release `525c1981`'s known issues. One is open. Some of their own files here end before the fix.

## Fixed with a witness
With none, these five are the limit of the model `rollback-with-no-witness`, which `TestWithNoWitnessARollbackOfEverythingLooksLikeARestart` shows.

| issue | test |
|---|---|
| `rollback-that-no-witness-saw`, `calls-before-the-verdict` | `TestAWitnessTellsARollbackOfEverythingFromARestart` |
| `submit-before-any-witness` | the same, and `TestASubmitThatComesBeforeAnyWordOnARestoresStoreIsStoppedOnce` |
| `running-hosts-snapshot` | `TestAWitnessStopsAHostThatResumesFromASnapshotWithItsStoreAndPlacers` |
| `leaderless-shard-holds-every-job` | `TestWithAWitnessAShardWithNoLeaderHoldsNoOtherJob` |

## Fixed
| issue | test |
|---|---|
| `short-directory-ends-every-job` | `TestADirectoryThatIsOlderThanItsShardsCatchesUpAndItsJobsGoOn` |
| `lost-mark-stops-the-cluster` | `TestTheLedgersGiveBackWhatTheStoreLostTogetherWithItsMarks` |
| `torn-last-piece-holds-a-restore` | `TestATornPieceThatNoHeadNamesHoldsNoRestore`. An earlier release's register gets a refusal with the remedy: `TestAnEmptiedPieceThatWasNeverAcknowledgedIsNamedWithItsRemedy` |
| `open-doubt-holds-reruns-after-a-restore` | `TestAnOpenDoubtAddsNoWaitToARestoresOwn` |
| `rehearsal-holds-the-secret` | `TestVerifyWritesNothingAndNamesEachDamagedFile` |
| `refused-submit-counts-as-sent-after-restore` | `TestAListWhoseJobNeverOpenedCountsAfterARestoreOnlyWhileHistoryMayBeLost`. It still counts if the log is lost too, since a forgotten job leaves the same list |
| `lost-history-outruns-the-gap` | `TestANumberThatALostHistoryMayHaveGivenShutsNobodyOutWithoutItsCheck` |
| `crash-prints-part-of-a-secret` | `TestACrashShowsWhereItWasAndNoValue` |
| `large-results-land-after-delete` | `TestADeletionWaitsOnlyForAWriteWhoseLastByteHasLeft` |
| `unread-upload-with-a-deleted-rerun-counts-as-sent` | `TestAnUnreadUploadThatIsDeletedWithItsRerunMayBeSentAgain` |
| `tag-taken-mid-job-makes-a-forbidden-reader` | `TestATagThatOneLosesAfterTheLastKeyMakesNoFinding` |
| `cut-off-list-is-not-written-again` | `TestAListThatWasCutOffIsWrittenAgain` |
| `lost-blob-waits-for-dead-ledgers` | `TestALostBlobIsCalledLostThoughTwoLedgersStayDead` |

## The rest
| end | issues |
|---|---|
| limits of the model | `restore-loses-a-forbidden-reader`, when disks and log are both lost; `restore-on-a-copy-stops-the-original`, with no witness; `k31-retries-outgrow-memory`, whose crash is fixed and whose wait stays |
| [an earlier release never wrote the record](records-that-earlier-releases-never-wrote.md) | `first-release-decides-after-its-backup`, `repeated-ruling-loses-to-another-branch`, `restore-forgets-owners-who-came-back`, `reissued-token-reads-an-old-accounts-transcripts`, `old-deleted-rerun-hides-a-forbidden-reader` |
| [open](../../history.md#what-memory-keeps) | `ledgers-memory-grows-with-history`. Only its part about machines is fixed |

## Waits and memory
All seven are fixed.

| bug | test |
|---|---|
| `resent-upload-holds-all-new-jobs` | `TestAResentUploadHoldsNoOtherOfItsCustomer` |
| `election-forgets-owners-who-answered` | `TestOwnersWhoHaveAnsweredCountAfterTheyAndTheLeadersHaveGone` |
| `gap-in-numbers-blinds-the-scheduler` | `TestGapsInMachinesNumbersHideNoMachineAndHoldNoRoom` |
| `status-is-silent-through-a-muster` | `TestAJobsStatusTellsOfAMusterFromItsStart` |
| `burst-of-submits-passes-ledgers-memory` | `TestTheStacksOfCallsWithSecretsTakeUnderATenthOfMemoryAndLeaveRoomForOthers`. Its script passes ledgers of 512 MiB that peak at 538 |
| `freed-store-is-still-called-full` | `TestTheStatusDropsAFailedUploadOnceTheStoreHasRoomAgain` |
| `killed-placer-at-a-new-address-is-missed` | `TestAPlacerAtANewAddressTakesThePlaceOfOneOfItsKinThatIsGone` |
