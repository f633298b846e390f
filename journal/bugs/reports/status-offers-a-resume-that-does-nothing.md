# `status` offered a `resume` that did nothing

**Found by** a model that tried to break the fixes to the limit, which had caused it.

**Cause.** A resume no longer raises a limit under which the job could not finish, but the list of commands still went by the limit's being under the cap.

**Fix.** The status has `liftable`, by the rule that a resume follows, and the command is offered only then.

**Test.** `TestAResumeIsOfferedOnlyIfItWouldRaiseTheLimit`.
