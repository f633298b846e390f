# A held job's page and its reason differed on `resume`

**Found by** a model that tested the console. The reason said to resume where the page offered no such command, and the page offered one where it could only raise exposure.

**Cause.** The page guessed from the limit and the count of grants.

**Fix.** The status says whether a resume would raise the limit, from the same finding as the reason, and the page goes by that.

**Test.** `TestAResumeIsOfferedOnlyIfItWouldRaiseTheLimit`.
