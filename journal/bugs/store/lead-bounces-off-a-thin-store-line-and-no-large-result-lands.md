# The lead bounced off a thin line to the store

**Found by** a model that tested slow lines. With 1 Mbit/s between one ledger and the store, the lead changed 13 times in 8 minutes, and none of 8 large results arrived.

**Cause.** The line was slow only under a leader's load, so the ledger was well 10 s after each handover. Each change starts uploads anew.

**Fix.** A ledger that ails again within ten minutes of its chance is handed no lead for 5 minutes, and four times as long each time. It still takes one that another gives up, and the status does not name it meanwhile.

**Test.** `TestALineThatIsSlowOnlyUnderALeadersLoadIsGivenItEverMoreRarely`. The finder's script now ends in 219 s, with three changes.

**Cost.** After two faults in a row, leads are uneven for that long.
