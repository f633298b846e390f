# A rerun that was submitted again asked for its input

**Found by** the independent check, once, on three busy cores. `Submit` of an open rerun said that it "has not been sealed, so it needs its input".

**Cause.** A rerun counts no group as stored until its shard has the earlier charges, and the client took that for an upload that had broken off.

**Fix.** An open rerun is never uploaded.

**Test.** `TestARerunThatAwaitsItsChargesCanBeSubmittedAgain`.
