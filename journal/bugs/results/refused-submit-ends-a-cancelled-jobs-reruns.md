# A refused submit ended a cancelled job's reruns

**Found by** a model that tested the customer's commands.

**How it showed.** An input with one of the job's documents was refused. The job could then not be rerun.

**Cause.** The survey released unread jobs, which is for good, before any decision.

**Fix.** It only asks, by the new call `unread`. They are released just before the new job opens, and if one has been rerun meanwhile the submit is refused. A refusal by the cluster itself, at the opening, still comes after the release.

**Test.** `TestASubmitThatIsRefusedChangesNothing/a_cancelled_job` and `/a_job_that_is_rerun_meanwhile`.

`released-upload-with-a-rerun-is-sent-again` used a refused submit to release an upload. Its port in `scripts/bugs/restore` sends one of the documents instead, and at the end submits only the others, so that no other list can refuse them.
