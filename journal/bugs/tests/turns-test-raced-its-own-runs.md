# A test of bids raced the runs that it started

**Found by** a run of the tests under load. `TestWhileAModuleCompilesAgainABidHoldsNothingAheadAndPutsJobsOffWithoutBlame` saw one job put off, not two.

**Cause.** The test held the loop's lock to keep its runs still. But a run reaches the loader without that lock, and its module then rightly stops counting as dropped.

**Fix.** The test's tasks have a format that the loader refuses before it changes anything. The assertions are the same. A first try gave the tasks data, which waits for the lock, but the tiny module reads none.
