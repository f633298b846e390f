# One call's memory reached the next

**Found by** a model that tested workers. With transparent huge pages, `capline try` gave wrong labels and exited with 0.

**Cause.** After a call the sandbox looked for written pages only if the process had taken a page fault. The rest of a huge page
is writable with none, so what a call wrote there stayed. The new test shows that huge pages were not needed: any page that is already present does it, a locked one too.

**Fix.** After each call every mapping of the module's memory is replaced: the image, the data, and zeros beyond. Nothing reads the
page map or counts faults any more, and the seccomp filter lost `getrusage`.

**Not chosen.** Reading the page map after every call would have kept most of the speed, but rests on the kernel's account of
pages that are swapped or being moved. `MADV_DONTNEED` fails on locked pages.

**Cost.** Each page that a call touches faults once. On a quiet host, in three runs each in turn, the median of `BenchmarkExample` went from 0.47 to 0.70 ms for five documents of 250 bytes.
For five of 10 KB it went from 2.2 to 2.4 ms, and for five of 1 MiB from 153 to 164 ms, both within the spread.

**Test.** `TestAnImageUndoesWritesHoweverTheSystemKeepsItsPages`, with present, huge, locked and paged-out memory. The host had no swap, so the last case proves little there.
