# Testing released data

*This still holds.*

## The problem
A shard's log holds requests, not draws. A ledger that replays it under other rules charges owners for other groups than those whose
keys they hold, and reports no error. Every earlier test wrote and read with the same code, so none could see that.

## What is kept
| for each release | size | what a test demands |
|---|---|---|
| logs of the shard and the directory, with snapshots | 460 KB | every command's grants, the last charges, results and transcript, from each snapshot on |
| a stopped cluster, its blob store and backup, and profiles | 110 KB | the half-done job finishes with no extra read, its spent owners get nothing more, and audits carry on from the release's checkpoints |

Comparing snapshots' bytes would forbid a new format. Comparing only grants misses a change that has yet to move a draw, such as a longer bench.
So today's code loads the release's snapshot and writes it again, and that is compared with today's snapshot of its own replay.
One cost: a hold's reason is part of the state, so rewording one can fail the test.

Keeping only seeds would take no space, but the simulated fleet that makes the commands changes too.

## How much the logs notice
The first logs reached 90% of the core's statements, and that said little. They did not notice `LostAfter` going from 120 s to 180 s,
a larger `SearchLimit`, or a revoked owner being dealt to. So 898 changes were planted in the released code, one at a time: a number raised by half, a
condition forced, or a statement dropped.

| logs | noticed |
|---|---|
| scenes for each rule, and eight storms | 381 of the first 478 |
| with scenes for what was missed, and 14 storms picked from 700 by what they notice | 792 of 898 |

Many of the rest change no state: hints to placers, allocation, and guards that repeat another. Some do, in cases that no log reaches:
a job with 8 GiB of results, a troubled task in a large deck, a replayed failure. The test is a net, and does not replace reading a change to `Apply`.

## Handing over to the kernel
The old state machine is frozen under `internal/migrate`, with its own deck, roster and encodings, and only replays.

**The conversion is a place in the log.** A replica converts when the first entry of the new release applies, and writes nothing for it.
A pass over the disks at start-up would have needed its own recovery from a kill, and replicas with different tails would have converted
different states. The tests cut each recorded log at 12 points and compare the two sides, and kill real ledgers 14 times on their way up.
A half-done job of 600,000 groups converts in 0.68 s, on a 32-core host at a load of 190.

**Old archives keep the old rules.** An archive is never rewritten, and each load applies the merges that came later. Customers hold
signed checkpoints over the entries that those merges added. The kernel orders voids differently and disputes nothing at a merge, so
converting first would have forked the history. The frozen code applies every merge, and the result is then converted.

**A job that was bound and not yet opened** would have waited for ever for packs that were uploaded before the upgrade. It is marked as stored when it opens.

**The directory has no frozen copy.** Its old commands do what they did, but for a restore's `Inherit`. Earlier releases kept a backup's copy of a job when an archive tied with it,
so `migrate.Directory` drops such archives from their commands, and the directory has one rule. Two differences are still in the directory, for a command that begins no life: it merges no namesakes, and retells no merges.
Neither can be put as one of today's commands without repeating how the directory finds accounts and orders merges.

## By hand, once
Three ledgers and two placers of the release were killed one by one during a job of 600,000 groups on 22 of its workers, and each came back as the new code.
The job read each group twice, gave the labels of a local run, and passed both versions' audits. The largest count in the workers' own records was the ledger's, 56,961.
A cluster on which the release had hung at 96,457 of 100,000 groups, in a deck too large to search, finished once it was upgraded.
