# How the customer's known issues ended

*This still holds.*

Release `525c1981` had 38 known issues on the customer's side, which a model's study sorted by cure. Each had to be fixed, shown to have no fix, or shown to lack a record that an earlier release never wrote.
Their tests were renamed as they were mended, so this table was made afterwards from the commits, and every test in it was run. Nobody took the fixes out again to see the tests fail.

*Asked* is a refusal that names a flag. A *limit* is in [the guarantees](../docs/guarantees.md#limits-of-the-model), and its test has two cases with the same bytes. *Never recorded* has a step in the changelog.

| known issue | end | test |
|---|---|---|
| `numbered-familys-new-members-look-sound` | fixed | `TestNewMembersOfANumberedFamilyAreNotRunWithoutIt` |
| `late-nested-parent-looks-sound` | fixed | `TestALateNestedParentIsNotRunWithoutItsAttachments` |
| `colleagues-batch-undoes-no-change` | fixed | `TestAnyBatchUndoesAChange` |
| `corrected-orphan-looks-missing` | fixed | `TestACorrectedOrphanRunsBesideItsParent` |
| `n5-batch-of-copies-gets-no-job` | fixed | `TestABatchOfNothingButCopiesGetsAJob` |
| `kept-familys-number-looks-like-a-count` | asked | `TestAKeptFamilysNewMembersStayThoughTheirColumnIsNotRead` |
| `attachments-keyed-by-plain-ids-go-unseen` | asked | `TestAnAttachmentsPlainIDIsAskedAbout` |
| `attachments-text-looks-like-a-description` | asked | `TestAnyProseWithinAnAttachmentIsAskedAbout` |
| `respelled-parents-look-like-counted-families`, `counted-families-with-gaps-are-refused` | asked | `TestEveryRespelledParentIsAskedAbout` |
| `database-escapes-in-csv-or-json` | asked | `TestADatabasesEscapesAreAskedAboutInCSVAndJSON` |
| `row-loses-a-leading-mark` | asked | `TestAMarkThatBeginsARowsTextIsAskedAbout` |
| `short-packed-file-passes-as-text` | fixed | `TestAShortPackedFileIsNoText` |
| `rare-signature-counts-as-sent` | fixed | `TestARareSignatureMakesNoNewMailKnown` |
| `parameters-may-quote-a-much-quoted-mail` | fixed | `TestParametersMayNotQuoteAMailThatManyRepliesOfAnotherUploadQuote` |
| `unread-upload-with-a-deleted-rerun-counts-as-sent` | fixed | `TestAnUnreadUploadThatIsDeletedWithItsRerunMayBeSentAgain` |
| `cut-off-list-is-not-written-again` | fixed | `TestAListThatWasCutOffIsWrittenAgain` |
| `status-omits-apart-rows` | fixed | `TestTheStatusCountsRowsThatWereMadeApart` |
| `try-local-labels-what-a-sent-family-fails` | fixed | `TestAKeptFamilyHasEveryRowThoughNoResultHoldsThem` |
| `mail-headers-fill-a-models-tokens` | fixed | `TestAModelReadsMailAsAPersonDoes` |
| `probing-misses-a-templates-edit` | fixed | `test_what_is_found_of_a_template_holds_for_every_text` |
| `parquet-types-follow-the-rows` | fixed | `TestFilesOfOneSeriesHaveTheSameTypes` |
| `large-results-land-after-delete` | fixed | `TestADeletionWhileLargeResultsAreOnTheirWayToTheStore` |
| `refused-submit-counts-as-sent-after-restore` | fixed, but while history may be lost | `TestAListWhoseJobNeverOpenedCountsAfterARestoreOnlyWhileHistoryMayBeLost` |
| `submit-before-any-witness` | fixed with a witness; else the limit `rollback-with-no-witness` | `TestAWitnessTellsARollbackOfEverythingFromARestart`, `TestWithNoWitnessARollbackOfEverythingLooksLikeARestart` |
| `summary-like-labels-hides-a-missing-line` | fixed in part; the limit `shifted-lines-look-like-a-familys-labels` | `TestASummaryThatLooksLikeLabelsHidesNoShiftedLabel`, `TestLimitALineTooManyAndOneTooFewLookLikeAFamilysLabels` |
| `trial-may-compare-nothing` | fixed in part; the limit `trial-cannot-outrun-the-interpreter` | `TestAModuleIsComparedEvenWithNoSample`, `TestLimitATrialCannotTellWhatTheInterpreterNeverReaches` |
| `exports-joined-with-no-seam` | asked in part; a limit | `TestFamiliesThatCountFromTheStartAgainAreAskedAbout`, `TestKnownExportsInNoOrderThatAreJoinedWithNoHeaderShareTheirFamilies` |
| `broken-quoting-reads-as-sound` | a limit | `TestKnownBrokenQuotingThatReadsAsSoundIsTaken` |
| `some-changed-texts-look-new` | narrowed; a limit | `TestLimitAChangedTextMayLookLikeANewOne` |
| `new-form-letters-count-as-sent` | narrowed; a limit | `TestLimitAFewNoticesOfAFormLookLikeReendorsedCopies` |
| `stamped-copies-are-spread-uncounted` | narrowed; a limit | `TestLimitAnEndorsementMayLookLikeALettersOwnWords` |
| `replies-quote-part-of-a-kept-mail` | narrowed; a limit | `TestLimitAMuchQuotedPassageLooksLikeABanner` |
| `parameters-may-quote-a-short-document` | narrowed; a limit | `TestLimitAShortDocumentLooksLikeALabel` |
| `older-jobs-apart-rows-look-sound` | never recorded | `TestResultsSayThatAnOlderJobMayHideApartRows` |
| `older-list-misses-a-renumbered-export`, `earlier-uploads-rerun-may-quote-a-part` | never recorded; a repeated submit lists them again | `TestAnEarlierReleasesJobIsNamedUntilItsSubmitIsRepeatedAndIsThenKnownByTodaysRule`, `TestWhatTheLastReleaseKeptIsKnownByItsPassagesOnceItsSubmitIsRepeated` |
| `reissued-token-reads-an-old-accounts-transcripts` | never recorded | `TestReissueSaysThatAnAccountOfTheFourthReleaseHasNoKeyUntilItsCustomerMakesOne` |

The bugs in the console and in advice have [their own table](bugs/reports/console-and-advice.md). `TestASearchIgnoresAccentsAndKeepsItsFilter` and `TestWhoPassesAModelIsAdvisedToRerunWithOne` cover two more.

## The bugs' scripts

The 101 scripts for inputs, rows, budgets, models, connectors and reports were run with their controls, at `7b6c3263` and again at `d313f8f8`. None showed a bug, and at the later commit each said "right".
The control of `family-column-is-believed` does so only as [a port](bugs/tests/family-column-script-is-ported.md).

Two gave no verdict once, on crowded cores, since their set-up failed. `one-edited-document-strands-the-upload` did not catch its upload under way within 150 s.
The control of `lost-mark-sends-kept-family` removes each ledger's folder of copies, which a ledger makes only for its first copy. It was right in the other four runs.

## What was deleted

Of the 18 files that the study expected to go, ten are gone from `submit`, `jobdir`, `intake` and `sent`, and four more of `sent` serve only earlier lists, in `internal/migrate/sentv5`.
Four stay. `results/batches.go` now compares versions, and `intake/family_spellings.go` only asks. `sent/families.go` names kept families, and `results/kin.go` marks split ones, which the record of rows does not do.
