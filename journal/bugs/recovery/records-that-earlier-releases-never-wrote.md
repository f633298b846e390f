# Five records that earlier releases never wrote

No code can recover these. Each has a step in the changelog, and the command says so wherever it can tell.

| what is missing | who says so | test |
|---|---|---|
| the first release's decisions after its backup | `restore` and `verify` | `TestWhatEachReleaseStoredOpensWhole` |
| who had come back under `7781b03` or earlier | the same | the same |
| the order of an upgrade's rulings and those made after going back | the restored cluster stays closed, and names `--register-lost` | `TestARestoreAfterTheWayBackSaysThatItCannotOrderTheRulings` |
| a key for an account whose jobs are all from `59ac79b` or earlier | `customers reissue` | `TestReissueSaysThatAnAccountOfTheFourthReleaseHasNoKeyUntilItsCustomerMakesOne` |
| what a deleted rerun of `c84e5ac0` or earlier gave to whom | `status`, `given` and `audit` | `TestTheReportsSayThatARerunWithNoHandoutMayHideAForbiddenReader` |

Three rules used to guess that order: one moved rulings after all others, one took tags, and one dropped lists. The first was wrong for a repeated ruling.
One refusal replaces them, and the tests of the ways back went with them, since no earlier release can open what this one stores.
