# A family that `7781b03` kept was sent once its job was deleted

**Found by** a model that tested upgrades.

**Cause.** That release listed only what it sent, so the rest was known from the job's folder alone.

**Fix.** Repeating the job's `submit`, as the changelog advises, puts a list of what it kept in the profile's `sent/kept`.

At first colleagues did not get that list, since the cluster replaces none. It now goes in the parts that follow the job's own list, and every profile fetches it. Servers are unchanged.

Later the repeat was made needless for documents under the same IDs: any `submit`, `login --share` or `delete` in the job's profile lists the IDs that its folder has. They count only beside the job's own list, since another matter may share them.

**Cost.** `submit` makes two more calls for each job of an earlier release, and more after a restore.

**Left.** Until the job's profile has run one of those commands, nothing outside it tells that anything was kept: `family-kept-by-earlier-release`. Refusing every colleague until then would stop all customers for the few who kept a family.
That release's list and the cluster are the same whether or not it kept anything, and its folder has no texts. So no fix can know the family elsewhere, or under other IDs, before the job's profile or input is at hand.

**Test.** `TestWhatTheLastReleaseKeptStaysKeptOnceItsJobIsDeleted`, `TestWhatTheLastReleaseKeptStaysKeptForAColleague`, `TestWhatTheLastReleaseKeptIsOnRecordThoughItsSubmitIsNotRepeated`, and `TestWhatTheLastReleaseKeptStaysKeptBeforeItsProfileUsesThisOne`, which is expected to fail.
