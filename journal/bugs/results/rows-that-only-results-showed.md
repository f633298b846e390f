# `status`, `try` and an older job did not show what the rows would

*This still holds.*

| bug | cause | end | test |
|---|---|---|---|
| `status` said nothing of rows that are `apart` | the mark is sealed in the result | it opens an ended job's results, if the function sees families and the profile has the folder. A failure to read them is a line of the status, and not its exit code | `TestTheStatusCountsRowsThatWereMadeApart` |
| `try --large-families local` labelled a family that volunteers would fail | it had no cap, so it ran every family as a kept one. A note and `only_if_kept` told of that | it takes `--cap`, and asks `submit`'s own rule which families are kept | `TestAKeptFamilyHasEveryRowThoughNoResultHoldsThem` |
| a rerun took a family column that ties no rows | only a function without `each` was asked about it, and the folder did not note that | it is noted with the other unasked columns | `TestARerunOfWholeFamiliesAsksWhatItsSubmitDidNot` |
| in a job of `c84e5ac0` or earlier, a family that ran apart looks sound | that release's results have no mark | nothing can tell but another run. `results` and `finish` say so, and the changelog has the step | `TestResultsSayThatAnOlderJobMayHideApartRows` |
