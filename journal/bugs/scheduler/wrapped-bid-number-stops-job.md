# A machine whose bids' numbers wrapped kept a job's last combines

**Found by** a model that tested altered machines.

**Cause.** The policy took the bid's first number for new, and the kernel its last for spent. So the machine answered calls for ever, drew nothing, and each answer started the lot's wait afresh.

**Fix.** Such a bid is refused. And whatever the cause, a machine whose answers draw nothing may answer none for a time that doubles, so the lot moves on.

**Tests.** `TestABidWhoseNumbersWouldWrapIsRefused` and `TestAMachineWhoseAnswersDrawNothingKeepsNoLot`.
