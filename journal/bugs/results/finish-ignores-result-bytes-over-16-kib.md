# `finish --result-bytes` gave a line at most 16 KiB

**Found by** a model that tested the customer's commands.

**Cause.** Whether results are large was not worked out again, and a small result has that room.

**Fix.** This machine encodes no result.

**Test.** `TestFinishTakesLongLinesAndSavesThemBeforeTheyFillItsMemory`.
