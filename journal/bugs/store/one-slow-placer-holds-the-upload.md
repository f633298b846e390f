# One slow placer held an upload for minutes

**Found** by a model that tried to break [the fix for slow links](upload-through-a-slow-proxy-never-ends.md). With one of two placers at 16 kB/s, a `submit` of 7 s took 208 s.

**Cause.** Any headway kept an attempt alive, and nothing compared placers.

**Fix.** An attempt that has outlasted the stall time, and ten times what another placer's latest upload would need, moves to that placer. Its own is passed over for 30 s. A blob moves only once, since the whole link may have become slow.
That `submit` now takes 9 s, and the one through a slow proxy 54 s, as before.

**Tests.** `TestAPlacerThatCrawlsIsLeftForAQuickOne`, `TestALinkThatIsSlowToEveryPlacerIsBorneWith`.

**Cost.** Until another placer has taken a pack there is nothing to compare with, so a job of one pack stays with a slow placer. Trying another on a guess would send packs twice over every slow link.
