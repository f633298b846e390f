# After a lost register, workers forgot the only placer that they could reach

**Found by** a model that tested restores. Their invitations' placer was retired, the backup lacked the added one, and 0 of 4 came back when `add-placer` was repeated.

**Cause.** A worker dropped a placer for good as soon as the list lacked it. A profile did the same.

**Fix.** A placer that brings the news of its own withdrawal is kept as a last resort, also on disk, until another has answered. New tokens never name it.

**Tests.** `TestAPlacerThatIsWithdrawnInUseIsTheLastResortUntilAnotherAnswers`, `TestAWithdrawnPlacerIsKeptUntilAnotherBringsNews`.

**Cost.** A machine that reaches no other placer stays with a withdrawn one until that is stopped or shut out.
