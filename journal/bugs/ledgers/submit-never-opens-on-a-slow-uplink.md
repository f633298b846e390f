# On a slow uplink a large job never opened

**Found by** a model that tested slow links. At 1 Mbit/s, the list of 400,000 documents timed out on every try.

**Cause.** A call had a fixed time, whether or not its bytes were moving.

**Fix.** A call also has the time to be sent at 32 KiB a second, and its time starts again with every 64 KiB of the reply. A list's parts go one at a time if the first was slow.
Watching the call's own bytes leave was tried first, and passed one run in two, since the system's buffers take them at once.

**Test.** `TestAReplyThatMakesHeadwayOutlastsItsTimeout`, `TestALongCallHasTimeToBeSent`.

**Cost.** A placer that freezes during the largest call is left after a minute more.
