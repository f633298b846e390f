# Groups that could not fit were sent if the interpreter was slow

**Found by** a model that tested functions. 22 of 160 documents got no label.

**Cause.** The fit was judged by the trial, which shows nothing if the interpreter finishes no large group.

**Fix.** Where groups are too large on average, one of the sample's is run compiled. With no such group the declared sizes decide.

**Test.** `TestAGroupThatIsRunApartSaysSoInsideItsResultAlone` covers `TryRoom`, and `TestGroupsHaveRoomForTheirRecordsOrAreNotSent` the refusal. Only the script has a slow module, since that takes 15 s.

**Cost.** Such a submit runs one more group.
