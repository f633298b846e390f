# The advised cap was held again

**Found by** a model that tested plans for small jobs. For 47 of 60 small uploads, the smallest cap that `plan` advised left the job an owner short.

**Cause.** It was worked out for groups that had shrunk to fit the first cap, and that grew back under the advised one.

**Fix.** The input is arranged again under each candidate until one works. The console, which has no input, takes a share that does for any count of groups. With a margin, the least fleet for any cap is the true one.

**Test.** `TestTheCapThatIsAdvisedForAnInputWorksAtEverySize`.
