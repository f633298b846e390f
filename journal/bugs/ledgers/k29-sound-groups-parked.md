# K29: a sound group that fitted few machines was parked

**Found** in the project's own records, and shown by a model that tested functions. Lots gave it to 14 small machines.

**Fix.** Once one more owner than the quorum has given a task back for memory, its cards go only to machines with more than the least of them, if any is reachable.
One machine's claim so changes nothing, and owners enough to set the bar could have forged the result already. The lot is still the seed's, and the audit shows those passed over.

**Not chosen.** Declining by the manifest. It has only packs' sizes, and a group's opened size is not known until it is opened.

**Where most machines fail.** With two thirds failing, 14 readers were too few for about one task in a hundred. A task may now have eight times the further readers that the job's retried groups took to get a sound result, if that is more.
A broken function has no such groups, and a fleet with few faults needs about one, so both stay at 14. Not counting the failures of machines with no record was rejected: in a small job no machine has one.

**Cost.** On a fleet that mostly fails, a group that no machine can run has up to 60 readers, where it had 16.

**Where nine in ten fail.** Scores go by the best quarter, which then fails too, so a lot called its owners blindly. It now calls first those of its names who have delivered a result, if that quarter has faults.
That stays within its three passes. In six modelled jobs each, reads fell by a third, and at nine in ten all finished, where one had been held.

**Still so.** The kernel allows a task 60 readers, which is too few at nineteen in twenty: all six jobs were held, with 1 to 16 tasks parked. More passes would break the bound on a lot.

**Tests.** `TestAGroupThatOutgrowsMostMachinesGoesToTheOthers`, `TestNoSoundGroupIsParkedWhereTwoThirdsOrFourFifthsOfTheFleetAlwaysFail` and `TestNoSoundGroupIsParkedWhereNineMachinesInTenAlwaysFail`.

## Nineteen in twenty

A lot's list now has first the owners who deliver, and is filled by chance to the length that the bound needs. Six of six such jobs finished, where two had, with half of the reads.
At 50 in 51, four of six finished, where none had. The test is `TestNoSoundGroupIsParkedWhereNineteenMachinesInTwentyFail`.
