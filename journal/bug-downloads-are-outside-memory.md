# Downloads are outside `--memory`

**Open.** `TestSeveralDownloadsHoldNoMorePartsThanOne` shows it. Three designs were weighed, and none has been built.

- One pool of four parts for all downloads passes that test, but a stalled download then blocks every other job's.
- Room set aside in the runner has the same fault: a task that needs all of the memory waits for a stalled download, and a machine whose tasks fill it never downloads.
- Writing each span to the file as it comes, and hashing on the way, has neither fault. It is the one to try. `datacache.Get` must then take a writer, spans must be written outside the loop's lock, and `Lacks` can no longer go by the file's size.
