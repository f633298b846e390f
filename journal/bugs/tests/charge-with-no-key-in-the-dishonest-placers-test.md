# The dishonest placer's test once saw a charge with no key (unexplained)

- **Found by:** CI. `TestADishonestPlacerGetsNoKeyPassesNoForgeryAndShiftsNoCharge` said that one owner could open 28 groups, and was charged for 29. No leader changed during the job. The next 16 runs passed.
- **Harm:** None to the cap, since the owner had read less than its charge. But the test can fail CI again.
- **Likely cause,** by the code only: An entry's replies are sealed off the apply goroutine. If a later entry ends the job first, its secret is gone, and the reply becomes a bare `Retry` (`ErrNotAdmitted` in `gate/answer.go`). Delaying replies did not reproduce it in 17 finished runs.
- **Tried and undone:** Excusing as many keys as an owner had bid for in requests that the leader put off at the job's end. A model that checked the change showed it to be looser: such requests are routine, and a key that was withheld in mid-job passed in 1 run of 10. The test is as it was.
- **Left to try:** Keep a job's secret until the replies of earlier entries are sealed. Or count the grants that are dropped in that way, by enrollment, and excuse just those.

[tests-that-failed-by-chance.md](../../tests-that-failed-by-chance.md) has what was done later.
