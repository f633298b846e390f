# Pages and statuses that misled

A model found these in a browser, but for the last three, which came from reading.

| how it showed | cause | fix |
|---|---|---|
| "finished, incomplete", with no command | only holds had choices | such a job has them too |
| the advised rerun was held at once, after a cancel | nothing weighed the room | the status has the rerun's plan, and says so first |
| an owner "gets nothing more" while a rerun deals to it | the sentence knew one run | it gives the live run's limit |
| the advised invitation left a job held | it had no tag | it has the job's |
| a forbidden reader's count differed from its exposure | it covers only some runs | they are named |
| a tag that a merge voided was shown, and the audit blamed the operator | neither looked at merges | lists say that it does not count, and the audit leaves it to the finding |
| `submit` said "held" and the page "not moving", with other numbers | the shard learns of memory later than the directory | the status gives the plan's answer |
| no search by tag, no zones, a store's error in every cell, a link to a deleted run, "1 groups" | | as one would expect |
| a hold named one finding, and a resume accepted all; "0 disputed results" | the reason took the first finding, or else assumed a dispute | it names them all |
| a dry run could lose a run that was deleted meanwhile | "not found" ended the count | it takes that run's charges, or the call is repeated |
| long lists of findings could take `jobs` past the limit of a reply | pages went by count | they go by size too |

The tests are in `internal/cli/advice_scenes_test.go`, `internal/cli/console/wording_test.go`, `TestAHoldNamesAllThatAResumeAccepts` and `TestAPageOfJobsWithLongFindingsFitsAReply`.
The deletion during a dry run has none. Placers' cards still have no zone, since a ledger does not report that by address.
