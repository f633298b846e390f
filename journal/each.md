# Functions that see one document at a time

*This still holds.*

**The problem.** Whether a row depends on its neighbours decides whether families matter, and whether a task can be cut up. Nothing told.

| option | against |
|---|---|
| believe the module, and still call it on the group | a counter or a cache that outlives a document changes rows in silence |
| **call it on each document, from the same image** | six calls for a group of five with a combine, where there was one |

`runOne` makes a *piece* of one document, and `assemble` makes a result of pieces. The path that finds a group's failed documents was already that, so both share it, and results have the same encoding.
`examples/topics` gives the same bytes either way, and takes 5.8 times as long for documents of 250 bytes, 2.7 for 10 KB and no longer for 1 MB. That is about 4 ms a group, which a model does not notice.
A module that minds can leave `each` out.

- **It is a format of the job,** number 2. Earlier releases ignored unknown keys in a description, so a running job of theirs must go on in whole groups, and their workers must not take a new one.
- **Each document has the time limit,** or a row would depend on its group after all. A group at first ended after an hour, and now has [no limit of its own](pieces-and-saved-work.md#the-time-limit).
  The policy at first still wrote an attempt off at twice one limit: with documents that took 50 s of their 60, it blamed sound machines and dealt 238 cards where 160 do.
  Allowing every group its hour would let a machine sit on a task for two. Ledgers do not know a group's size, so they allow an average group's time. A slow family of over twice that size can still be dealt again.
- **Room still depends on the group.** Five records of 5,200 bytes never fitted in 16 KiB, and the job spent its budget before it was held. Refusing every group past its declared room would have refused
  sound jobs, since equal lines are stored once. So groups shrink, and families count as large, only where a line may be longer than any label. The client refuses any job, also a rerun, whose average group is past its room and whose
  [trial](miscompilations.md#the-trial-before-a-job-opens) overflowed. A Go program's job with just a few such groups is sent, and those need `finish`.
