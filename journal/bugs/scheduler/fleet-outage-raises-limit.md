# An outage of most of the fleet raised the limit

**Found by** a model that tested the margin. Fourteen of 21 owners froze for 135 s, and the limit went from 100 to 121.

**Cause.** Their attempts were lost after 120 s and got further cards, which the limit counted as needs.

**Fix.** The limit does not rise beyond the plan's during an outage. That alone is not enough: the owners who stay would take those cards, and the rise would come afterwards.
So a job that is short of reads waits for the owners who hold them, during an outage and for two minutes after it.

**What failed.** The shard finds attempts lost some seconds before the directory tells of an outage, and at first cards in commands on their way were not counted. Either let the limit rise in the model.

**Cost.** A job with no reads to spare retries a silent machine's task 25 s later than before.

**Test.** `TestNoOutageRaisesALimitForTheWorkThatWasInHand`, seeded.
