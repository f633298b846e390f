# K7: a ledger that had just begun to deal took a bid of any age

**Found** in the project's own records.

**Fix.** Dates of one term of the directory differ by their pulses, so a bid is also refused if it is 20 minutes older than another that the ledger has seen.

**Still so.** A bid from an earlier term is taken for the first 10 to 20 minutes. And a frozen machine's standing bid is dealt until its placer notices: no server can tell it from a live one without asking first, and the machine could freeze just after that. Both spend budget, and neither passes the cap.

**Why no fix is possible.** The charge must be durable before the key leaves, and a machine that froze before its key came looks the same as one that took it and fell silent. So no such charge can be refunded.

**Shortened.** A bid lapses once its machine has been silent for four of the silences that its placer asks for, and the machine is told to bid again. That is 20 s at a placer with under 2,000 machines, where it was three minutes.
It gains nothing at a crowded placer, or one with 9,000 machines, which lets them be silent for longer. Asking before each deal was not tried: it costs every deal a round trip, and leaves the same gap after the answer.

**Tests.** `TestALedgerThatHasJustBegunToDealRefusesABidThatIsFarOlderThanAnother` and `TestAMachineThatWasUnpluggedHalfAMinuteAgoIsDealtNothing`.

What is left falls under the known issue `k7-frozen-machine-is-charged`.
