# The audit of two jobs that share documents gave half the share

**Found by** a model that tested audits. It said 400 of 2,000 documents where an owner had 350 of 1,000.

**Cause.** Each job's size was added to the whole.

**Fix.** The jobs' rolls show which texts they share, and each counts once, for the whole and for each owner, in `given` too. Where that cannot be told, no share is given.

**Test.** `TestDocumentsThatWereSentTwiceCountOnceInAMatter`.

**Cost.** 36 bytes of memory a document, for an audit of several jobs.
