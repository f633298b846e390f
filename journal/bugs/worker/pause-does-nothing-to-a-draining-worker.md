# `pause` did nothing to a draining worker

**Found by** a model that tested workers. It said "draining, and paused", and worked on.

**Cause.** One field held both wishes.

**Fix.** They are two facts. A pause or a rest holds a drain up, and it goes on afterwards.

**Test.** `TestAPauseHoldsWhateverOrdersCameBeforeOrAfter`, which gives seeded random orders.

**Cost.** `drain` no longer ends a pause, so it waits for `resume` if there is frozen work.
