# The console's limit did not fit what owners had read

**Found by** a model that tested the console. It showed a limit of 50 beside owners who had read 63, and warned of a lift where nobody had passed half the cap.

**Cause.** The limit also comes down, and rises before it is needed. The page said neither, and took the lift from an earlier read than the limit.

**Fix.** It says when an owner is above the limit and why that can be, and when no owner has used a lift.

**Test.** `TestTheLimitIsExplainedByWhatOwnersHaveRead`.
