# A gap in machines' numbers blinded the scheduler

**Found by** a model, on real processes.

**Cause.** The policy's table of machines was indexed by number, and its sample, its rankings and its watch went over that. After a gap of thousands the sample met hardly any machine, so a fleet that all slips was rested.

**Fix.** The table has only the machines that the shard has met, and a number costs four bytes in an index.

**Test.** `TestGapsInMachinesNumbersHideNoMachineAndHoldNoRoom`.

**A test that was wrong.** `TestAFleetInWhichEveryMachineSlipsKeepsWorking` gave one seed 20 s, and failed once the sample drew other machines. Over 60 seeds:

| | mean | deviation | seeds over 20 s |
|---|---|---|---|
| before | 20.72 s | 1.06 s | 44 |
| after | 20.77 s | 1.01 s | 48 |

So it passed by its seed's luck, and any change to a random draw would fail it three times in four. It now holds the mean of twelve seeds to 21.5 s, and each to 25 s. Those numbers are higher than the old one, and a slowdown of 6% fails them.
