# A restart evicted the model of the task in hand

**Found by** a model that tested workers. The task was then given back, with all its saved work.

**Cause.** Downloads began as soon as the placer listed them, before any shard had said what the machine holds. Until then its files counted as spare.

**Fix.** A download waits until the shards have answered, for at most two minutes, and until the data of the tasks in hand has its room.

**Test.** `TestARestartEvictsNoDataOfATaskInHand`.

**A fault in the first fix.** A file that had displaced another still counted as untried, and waited for itself. The earlier script `parked-job-blocks-other-jobs-data` caught that, and `TestDataThatHasDisplacedOtherDataIsFetched` now does.
