# An upload over a slow link never ended

**Found** by a model that tested the clients, through a local proxy with 2 Mbit/s. With no proxy it showed at 300 kbit/s and a queue of 4 s, where `submit` exited with 5 after 32 s.

**Cause.** Headway was counted as bytes went into the socket, which takes megabytes at once. A pack that was draining passed for stalled, and its remains then shared the link with its repeat.

**Fix.** A placer that is asked to sends `102 Processing` each second in which bytes arrive, and that feeds the watchdog. It is believed only as long as 4 KiB a second would take. A connection that is given up is reset.
The 12 MB job now takes 54 s and 13 MB of that proxy's link, and 4.9 MB take 151 s at 300 kbit/s.

**Tests.** `TestAnUploadThatIsStillArrivingIsNotGivenUp`, `TestAPlacerCannotHoldAnUploadByClaimingHeadway`.

**Cost.** It needs an upgraded placer. Earlier programs do not ask, and get what they got.
