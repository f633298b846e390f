# Ledgers that started while the store failed writes served nothing for a minute after it was back

**Found** by a model that tested the blob store through a proxy.

**Cause.** One lost request held the trial for its whole minute, and any `SlowDown` was a verdict, whose pause doubled.

**Fix.** Each step has 3 s and is repeated. Throttling is a verdict only if it follows two writes that succeeded, for half a second each.

**Test.** `TestPassingTroubleIsNoVerdictAndCostsATrialLittleTime`.
