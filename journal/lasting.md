# Nothing that lasts depends on what a restore can lose

*Partly replaced by [restore-from-the-stored-logs.md](restore-from-the-stored-logs.md) and [verify-in-place-of-rehearsals.md](verify-in-place-of-rehearsals.md).*

## The problem
With a store that refused only `register/`, release `59ac79b` archived a job with an owner and a merge that the register lacked. A restore then
gave her number to somebody else, and a rerun gave her 531 groups against a cap of 500. The archive with the merge would not load at all,
since it knew merges only by their count. After another merge it loaded, with the wrong one.

The kind is wider than those two. Archives, charges and customers' checkpoints outlast the ledgers, and name owners and merges by *position*.
Positions also move when a newer backup has decisions that the register never got, or when a dead leader's piece reaches the store late.

## Owners' numbers
| option | verdict |
|---|---|
| `invite` waits for the register | A failed call has used up the name and lost the token. A salvaged disk can still hold a number that a later life gave to another |
| an owner gets no key until the register has it | The same salvage breaks it, and one refused prefix would keep new owners from working |
| name owners by hash in archives | Every table of the kernel is indexed by the number |
| **set numbers aside in the store before they are given** | Built. One cell, swapped once for each 100 invitations or each sixteenth of the fleet |

The cell is outside `register/`, so it holds after `--register-lost`, and between incarnations that run side by side. A restore leaves vacant rows.
Facts carry the number, so the order in which they are read no longer matters.

A vacant number alone does not keep the cap: invited again, the lost owner has a new number and a new budget. If two invitations of one name both come back, they are merged.

| when a job ends and the register lacks one of its owners | verdict |
|---|---|
| the archive waits for the register | Built first. It kept the cap, but the job stayed in the ledgers, and a restore lost results that the customer had seen |
| archive it with the bare number | The results last, but the documents can never be run again, and no later merge of hers shows in the job |
| put the accounts in the archive | A new format of archive for a rare case, and a restore would have to open each to know who may call |
| **store the missing accounts beside the archives first** | Built. It is a piece of the register in all but its place, so a restore needs one more listing. If it is lost too, reruns are refused |

These *annexes* are never pruned. One is written only when an owner finishes work before the register has her.

## Merges
An archive's transcript already lists its merges. It is now loaded by those, and takes each of the directory's that they do not imply.
When the lists agree, that gives the same bytes as before. It also opens what `59ac79b` wrote ahead of its register.

Later merges must still come in one order for ever, or a signed checkpoint stops matching. That order is the register's, the latest life first.
Shards keep the order of their backup, so a restored directory has both.

Four things went wrong on the way.
- Archives at first waited for their merges too. That was safe, but the same fault then cost a finished job all its results, where it now costs nothing.
- The first version showed archives only the merges that were saved. An existing test demands that a pending merge binds at once, and is right: it may show an overrun.
  Now all reads take it, and only a checkpoint waits.
- A property test with late pieces found, at its sixth seed, a life that showed an order and died before saving it. A restored cluster now saves before it opens.
- The cache reloaded an earlier release's archive when the directory had *more* merges than the job. With one lost and one new, the counts were equal. The test with the real `59ac79b` found it.

## An archive against the backup's copy
A restore keeps whichever has more grants and results, and a tie went to the copy. A job that its customer cancelled just after a backup ties with it.
So it was cancelled again, by the restore: its transcript changed, and its documents could not be run again. The simulator's seed 307 showed that in 7 runs of 60. A tie now goes to the archive.

## What `59ac79b` has already done
Its archives may have numbers that it gave again. Each job from before a restore keeps the highest number that its own life's register knew, and a rerun is refused if a reader is above that, or vacant.
Refusing all reruns from before such a restore would have been simpler, and wrong for nearly every job.

Reading that code showed one more of the kind. `--register-lost` forbids reruns, but only the directory remembered it. A second restore from the same
backup found the second life's register whole, and allowed them. The register now keeps it with each job.

## The way back
`59ac79b` promised a way back by the backup, and rewrote the register in a format that the release before refused. A copy of the store would do, but is terabytes.
Instead new pieces have names that `59ac79b` passes over, and its own are never pruned. So it does not matter what any new format holds.

That alone is unsafe: `59ac79b` would take its part for the whole, and rerun documents without the charges since. So each leader leaves one empty
piece in the old format, after a gap. `59ac79b` then stays closed until it is given `--register-lost`, which forbids those reruns.

## Tested
The simulator restores one run in six. With the reservation switched off it failed at seed 56, and with archives that lacked their owners at seed 74.
That second bug needs a newly invited owner to work on a job that then ends, which 300 seeds once missed. So such runs now submit a job just before the restore.
Its older check that no key leaves after a rollback counted keys from *before* the disks were copied. That had been harmless while idle logs kept growing.

## What is left
- While the store refuses `archives/`, an ended job is only in the ledgers. If they are all lost then, a restore cancels it.
- Archives of `84cb0bb` and earlier still go by position, in frozen code. A restore takes one only if the register has as many merges.
