# A family that `7781b03` kept was sent once its job was deleted

**Found by** a model that tested upgrades.

**Cause.** That release listed only what it sent, so the rest was known from the job's folder alone.

**Fix.** Repeating the job's `submit`, as the changelog advises, puts a list of what it kept in the profile's `sent/kept`.

**Left.** Colleagues do not get that list, since the cluster has one for each job and replaces none. They need a copy of it, or of the job's folder.

**Test.** `TestWhatTheLastReleaseKeptStaysKeptOnceItsJobIsDeleted`.
