# Advice is run before it is given

*This still holds.*

**Problem.** A test checked that each advised command existed, and none that it helped. Following the advice failed in five ways.
`TestEachCommandThatAHoldShowsDoesWhatItSays` now brings about every kind of hold on a real cluster, and runs each command as `status` prints it. It fails if a hold shows a command that has no check.

**What the function needs** is a field of the status: time, memory, mending or nothing. The commands take their flags from it. On the customer's machine a limit costs nothing, so `finish` gets the highest.
A rerun gets ten times the time or twice the memory, since a loop would spend every reader's hour, and much memory leaves machines out. Why one document failed is sealed in its result, so there the advice is to look.

**`resume`** was said to deal nothing once every owner had tried a task. On a real cluster it does: 5 owners tried 12 more times, which is free and so not among the grants. Their machines were then backed off, which the status called "slow or away".
Refusing such a resume would strand a job whose fault has passed. So it works as before, is offered only if a new reader exists, and a job that has only such tasks says so, with no forecast.

**The advised cap** counts the owners who are online. Dividing the reads among those is not enough, since the limit follows all who were seen in the last day: the advice is the least cap whose *limit* those online can finish under.
That is up to twice as large, for the same reads and with the merge margin kept. Only if no cap does is `--merge-margin 1` added. A larger cap can give larger groups and do worse, so caps are tried in turn, and not by bisection.
The console had taken the worst of all groupings, also those that `submit` would never choose: 0.39% where 0.16% works.
`rerun --dry-run` at first still called such a fleet enough. It now weighs the rerun a second time, against the room of those who are online.

**Owners missing.** In the policy's model, 45 owners run 400 groups of 20 s under a cap of 40. Each stays for 8 minutes on average, and leaves for good. At the hold, as many such owners join as it asks for.

| the figure allows for | owners asked for | jobs that then finish |
|---|---|---|
| no loss, as before | 16 | 30 of 100 |
| reads that were wasted | 15 | 14 of 30 |
| also the room that owners took away | 25 | 95 of 100 |
| **also three standard deviations** | 33 | 100 of 100 |

The second row was the first guess. It passed a test in which owners stay and give tasks back, and did almost nothing for short sessions.
The cost is too high a figure after a loss that does not recur. Where owners only nap, the third row asked for 53, and 17 were enough. So the reason gives both figures, and `owners_missing` the larger. Nothing that is dealt depends on it.
