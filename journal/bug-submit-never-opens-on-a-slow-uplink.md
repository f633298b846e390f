# On a slow uplink a large job never opened

**Found by** a model that tested slow links. At 1 Mbit/s, the list of 400,000 documents timed out on every try.

**Cause.** A call had a fixed time, whether or not its bytes were moving.

**Fix.** Its time starts again with every 64 KiB that moves, either way. That also serves transcripts and colleagues' lists.

**Test.** `TestAReplyThatMakesHeadwayOutlastsItsTimeout`.
