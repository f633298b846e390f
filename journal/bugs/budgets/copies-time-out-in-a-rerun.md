# A slow module timed out on a group of copies

**Found by** a model that tried to break [the grouping of copies](../inputs/same-text-sent-many-times-in-one-upload.md), which caused it. A rerun whose module took a tenth of the limit for a document was held on a group of 64.

**Cause.** The group had one time limit, where its documents had had thirteen.

**Fix.** A group of up to 64 has the limit for each five documents, as far as they are copies. Time decides no result, so earlier workers never disagree. They only give up sooner.

**A wrong guess** kept this open: that ledgers would have to know. They retry an attempt after twice the limit, but a result counts whenever it arrives.
Groups of five would again give such a text to most owners, and running one copy for all would change what a summary counts.

**Cost.** A group that takes over twice the limit, and two minutes, gets further readers until the first ones answer. A module that hangs on copies holds a core up to 13 times as long, and at most an hour.

**Test.** `TestCopiesHaveTheTimeOfTheGroupsThatTheyWouldFill`.
