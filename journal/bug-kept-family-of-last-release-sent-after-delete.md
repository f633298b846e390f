# A family that `7781b03` kept was sent once its job was deleted

**Found by** a model that tested upgrades.

**Cause.** That release listed only what it sent, so the rest was known from the job's folder alone.

**Fix.** Repeating the job's `submit`, as the changelog advises, puts a list of what it kept in the profile's `sent/kept`.

At first colleagues did not get that list, since the cluster replaces none. It now goes in the parts that follow the job's own list, and every profile fetches it. Servers are unchanged.

**Cost.** `submit` makes one more call for each job of an earlier release, and two after a restore.

**Left.** Until that `submit` is repeated, only the job's folder knows what was kept, and by ID alone, which another matter may share: `family-kept-by-earlier-release`.

**Test.** `TestWhatTheLastReleaseKeptStaysKeptOnceItsJobIsDeleted`, `TestWhatTheLastReleaseKeptStaysKeptForAColleague`, and `TestWhatTheLastReleaseKeptStaysKeptBeforeItsSubmitIsRepeated`, which is expected to fail.
