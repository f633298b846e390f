# A job waited for suspended owners whom it could do without

**Found by** a model that tried to break [the fix for suspensions](../scheduler/brief-suspension-lifts-limit.md), which had caused it. The job was held with 21 reads left and room for 232.

**Cause.** It waited unless the others had three limits to spare, which is for the worst order of asking, however little was left.

**Fix.** Once the job has no other work, the bare room is enough. The limit then does not rise for the lack of what was kept back.

**Test.** `TestAJobDoesNotWaitForOwnersWhomItCanDoWithout`, for a suspension and for an outage.
