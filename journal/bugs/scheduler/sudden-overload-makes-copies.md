# A sudden overload is taken for abandonment

- **Found by:** seed 2030 of the simulator, in a run of 10,000.
- **Showed:** A job of 18 groups was dealt 40 to 44, where 36 would do and 39 are allowed. That was in 10 of 72 runs on `c624923`, and 10 of 73 on `d5ed10f`, so the fixes between them did not bring it.
- **Cause:** The job had dealt its last cards, of short tasks, just as the overload began. Such an attempt is abandoned after about 3.5 s, unless a placer has said that input waits. But a placer learns of a delay only when an answer has come through it, and its word then waits in the same queue. So the shard had not heard yet, and paid for the copies from [the 16 reads](../../copies.md#what-failed) that a small job has for abandoned attempts.
- **A second way,** which passed no bound: As the overload ends, a machine's word that it has no work counts although a deal seems to be on its way, since its own placer tells of under 1.5 s. That made up to 3 more copies for 300 groups in seed 76.
- **Tried and not kept:** Taking no attempt for abandoned by time alone until it is 6 s old. Seed 2030 then passed 74 runs of 74. But that only moves the race, since a worse overload delays the word for longer. And each round of copies among hoarders of short tasks would wait up to 2.5 s more, which was not measured on real processes.
- **Mended, where the placer or its link is the queue:** Each ping echoes the number of the ledger's last pulse, so the ledger counts the delay itself. A link's lag goes into its asks, and the mean of all links' to the policy. The small job then had too many copies in none of 94 runs, where it had in 7 of 20.
- **Open:** A sudden delay of the store or the keepers alone shows in no echo, and the second way stands. The seed still fails about once in 12 to 20 runs, when its job of 900 cards is dealt 950 to 955 where 947 are allowed.
- **Seed 7166** fails in 4 of 48 runs, with 66 or 67 groups where 60 would do. By its history the copies were asked for about 4 s into the overload, which fits that cause.
- **A third way, now mended:** In 30 runs of seed 112, 1,484 of 1,633 copies were of attempts that seemed slow. In the worst, sound machines held up to 25 tasks each after the overload, which waited for up to 12 s. Some copies joined such queues, and were copied again. Seed 9140 is alike, with 212 of 215. The overload had no part in it. In a fleet of 24 each group has a combine, which goes first on its machine, so a slow machine's groups starved.
  A machine that has just reported now has no more time for its overdue tasks before it counts as stuck, and a copy that gets no haste is expected to queue as other lots' cards do.
  With the first change alone the job was dealt 912 to 937 groups, with the second 902 to 961, and with both 900 to 929, in 50 runs that all passed. `TestQueuesOfCombinesMakeFewCopies` has 10.5 copies a job, and 17.5 without them.
  Among a third of hoarders, a tight job was then held for owners in 3 of 100 seeds, where it was in 1.
- **In CI:** Seeds 1 to 32 have no overload. Seeds 51 and 76 do, and passed 223 and 203 runs, with at most 7 copies of groups where 32 are allowed.
- **Test:** `TestASuddenOverloadIsNotTakenForAbandonment`.
- **At `c84e5ac0`:** Seeds 112, 9140, 2030 and 539 each passed 100 runs of 100. The rates above are from before the third way was mended.

## A store that is suddenly slow

A placer now echoes an earlier pulse, by the mean time that its deals have waited for their input. `TestAStoreThatIsSuddenlySlowMakesNoCopies` took 40 reads for 32 without that.
A machine's word that it has no work is excused for twice the placers' mean lag. No test shows that second change by itself.
What is left is a store that is slow for a few placers among many, which hardly moves the mean. To go by the worst would let one placer put off every job's end.

## The fix

No attempt is abandoned by time alone until it is 13 s old, by when its machine has written and its placer has told of any delay. Hoarders do not gain that time, since an overdue attempt's machine is now summoned for its word.
