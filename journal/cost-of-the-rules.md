# What the new rules cost the servers

*A record of what was found at the commits that it names.*

Stamps, the ledgers' copies, fuller lists and the rest each claimed a small cost. `capacity` was run to see their sum: each pair of commits in turn, three times, on a 32-core host that ran nothing else.
Its neighbours were busy at times, so only figures within a pair compare. Every run kept every promise.

| commit | seconds | ledgers' µs a grant | placers' | requests, thousands |
|---|---|---|---|---|
| `73d01d6` | 22.5, 12.3, 10.6 | 28.4, 21.2, 20.1 | 13.2, 11.2, 10.7 | |
| `9d1ec32`, with most fixes | 29.5, 19.0, 14.8 | 29.0, 25.7, 22.8 | 16.2, 14.8, 13.1 | |
| | | | | |
| `73d01d6` | 14.6, 10.7, 10.6 | 24.9, 19.2, 18.3 | 12.6, 10.0, 9.6 | 481, 469, 487 |
| `8cda83c`, with nearly all | 15.5, 13.8, 14.1 | 23.1, 21.6, 21.5 | 13.1, 12.0, 12.2 | 842, 856, 836 |
| | | | | |
| `35615d2`, with stamps and copies | 13.3, 12.3, 11.3 | 23.8, 22.4, 20.9 | 12.5, 11.4, 10.5 | 498, 507, 516 |
| `48bfc44`, which adds only [the new lists](known-documents.md) | 17.2, 14.9, 15.2 | 26.0, 22.5, 23.8 | 15.0, 13.1, 13.9 | 749, 785, 794 |

**The drill takes about 30% longer, and a grant about 17% more of the servers.** The first suspect was the stamps, since they are in every letter. But one commit accounts for nearly all of the time, and it is that of the lists.
With `Input.Digests` the drill used to record one digest for a job. It now uploads a true list, at 42 bytes a document, on the clock and before its job opens. So part of the gap is work that real customers always did, at 12 bytes.
Why there are so many more requests was not traced. Jobs open later, so fewer cards are on offer at once.

[small-jobs.md](small-jobs.md#the-lists-of-large-jobs) found the cause, and won most of it back. **Not tried:** sending a list's parts beside the packs, and holding back only the first key.

`two-thousand-jobs` was cut off at 140 s on both commits, which was too short, so it has no figure. In the two quiet rounds `73d01d6` had by then checked the results of 79 and 64 jobs, and `9d1ec32` those of 1,519 and 1,489.
That fits archives being written side by side, which was not timed alone.
