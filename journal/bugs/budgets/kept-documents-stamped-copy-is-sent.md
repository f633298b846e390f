# A kept document's copy was sent if each page had a Bates number

**Found by** a model that tested the customer's commands.

**How it showed.** 10 of 10 such copies went to volunteers.

**Cause.** Inner stamps spoilt the core, and the copy made the original's runs common.

**Fix.** [That for restamped threads](restamped-threads-get-a-second-budget.md), which also leaves out a number that has its line to itself.

**Test.** `TestACopyWithANumberOnEachPageHoldsAKeptText`.

**Cost.** A number in the middle of a line stays, since it may be all that tells two invoices apart.
