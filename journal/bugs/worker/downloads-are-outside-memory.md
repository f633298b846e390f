# Downloads were outside `--memory`

- **Found by** a model that read what a worker's memory counts.
- **Showed:** Each model that was being downloaded held up to four parts of 4 MiB, and twice that while a placer raced a slow mirror.
- **Cause:** A part was gathered and checked in memory before it was written.
- **Fix:** Bytes go to their place in the file as they come, and are hashed on the way. Two of a placer's spans may wait for the disk, of all downloads together. In a race the placer's bytes stand, and a part that the mirror wins is read back.
- **Test:** `TestPartsThatAreOnTheirWayAreNotInMemory` measures the heap. It replaces a test that counted open requests, which no longer cost memory. `TestTheLoserOfARaceLeavesNoFalseBytes`, `TestASlowDiskHoldsBackThePlacersSpans` and `TestAPartThatIsTooLongStaysOutOfTheNext` guard the new ways to go wrong.
- **Cost:** A file's size can be four parts ahead of what it holds. A placer that lies can spoil a part that a slow mirror is bringing, and the machine then looks for another placer. A job that gives a false size for another job's file is found out by reading that file once more.
- **Designs that lost:** One pool of parts for all downloads, or room set aside in the runner, lets a stalled download block others. A scratch file for each part would lie outside `--disk`.
