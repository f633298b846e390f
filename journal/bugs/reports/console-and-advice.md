# Reports that hid something, or advised what could not work

*This still holds.*

**Found by** a model that used the console in a browser.

| case | fix | test |
|---|---|---|
| the Fleet page said "There are no hints" | it dropped a hint that names nobody, and the count of machines left out. The command's words are now in `jobtext`, and both are compared | `TestTheFleetPageAndTheCommandGiveTheSameHints`, `TestTheFleetPageHasEveryHintOfTheCommand` |
| "gets nothing more from this run", of a limit that then rose | that is said only where the limit cannot rise | `TestAJobsPagePromisesAndAdvisesOnlyWhatHolds` |
| owners who always lied were credited like any other | when a job is archived, its transcript gives each owner's outvoted results. They are shown, and not credited | `TestLiarsStandOutAmongOwners` |
| `rerun --failed` was advised with no room for it, or after it had run | the status of one ended job weighs a rerun, and looks for a later run that lacks nothing. A list of jobs does neither, since each reads archives | `TestAnEndedJobSaysThatARerunHasNoRoom`, `TestAnIncompleteJobPointsToTheRunThatMendedIt` |
| after `finish`, volunteers still read a held job | the page says to cancel. The cluster cannot know that `finish` ran | the second test above |
| only `invite --tag` was named | so is `owners tag` | `TestTheAdvisedTagsLetAJobThatRequiresThemGoOn` |
| time left and rate disagreed | the forecast counts combines and the slow last groups, and the rate does not. They now stand together only if they agree within a quarter, or with that reason | `TestTimeLeftAndRateAgreeOrSayWhyNot` |
| red badges had a contrast of 4.3 | darker tones. Chromium measures every badge of every tested page, in both schemes | `TestConsoleOnARealCluster` |

A disputed or undecided task counts against nobody, since its first result may be the lie. Earlier releases kept no count of outvoted results, so theirs stay among an owner's results.
