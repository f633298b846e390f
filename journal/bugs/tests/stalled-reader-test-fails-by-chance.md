# The test of a stalled log failed by chance

**Found by** a full run of the tests. `TestAStalledReaderCostsBoundedMemoryAndHearsWhatItMissed` got two notices of lost lines, where it wants one.

**Cause.** On a busy machine the queue's goroutine took its first line only once the queue was full. One more line then fitted, between two gaps. The queue was right.

**Fix.** The test waits until the reader has stalled on the first line. Its lines and its checks are the same.
