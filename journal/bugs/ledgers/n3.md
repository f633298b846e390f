# The time left was wild just after a resume

**Found by** a model that tested the console. It gave a second for a minute's work, or years for seconds. On a simulated fleet it gave 3,272 s for 47.

**Cause.** The rates fade during a hold, and the forecast used them as soon as a task was dealt.

**Fix.** No time is given until a long task and two spans of the rate have passed since the hold.

**Test.** `TestTheTimeLeftJustAfterAResumeIsAboutRightOrUnknown`.
