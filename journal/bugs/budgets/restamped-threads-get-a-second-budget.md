# Mails with each custodian's Bates prefix got a second budget

**Found by** a model that tested the customer's commands.

**How it showed.** `--only-new` sent 100 of 200 restamped mails again, and an owner read 113 under a cap of 100.

**Cause.** The core kept a prefix that few sampled texts shared, and a mail that a reply quotes has no run of its own.

**Fix.** Sketches of version 5 leave out Bates numbers, which are known by shape and place. A text that over a quarter of an input has keeps its number, or every later batch of one form letter would count as sent. That [hid other texts](../inputs/same-bates-numbers-now-hide-a-sent-text.md), so the text without its numbers is now a further form instead.

**Test.** `TestAnExportIsKnownWhateverItsBatesNumbers`, `TestNoticesOfOneFormAreToldApartByTheirNumbers`.

**Cost.** One more scan of each text. A quoted mail still has no runs, so a stamp of another shape can hide it.
