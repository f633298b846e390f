# An evicted model still took its disk

**Found by** a model that tested workers. Two models took 100 MB under `--disk 60MB`.

**Cause.** Idle sandboxes kept the deleted file open for 30 s.

**Fix.** The cache has the loader forget the data before it deletes the file.

**Test.** `TestWhatHasAFileOpenIsEndedWhenItIsEvicted`.
