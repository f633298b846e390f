# Reports that a cut held back made the cluster wait for its operator

*This still holds.*

The simulator's seed 9 failed once in 18 runs: ten minutes after its storm every job still waited for `capline cluster vouch`.
One ledger had been cut off for five seconds. As the cut ended it got its peers' reports from before, whose logs were short of the mark, and so caught up from the store. With no witness that leaves a doubt.

A report was dated by its arrival. Now a replica that finds everybody short begins a round of questions, and acts only on answers to that round, which were made after it saw the mark. That costs one round trip.

Waiting a further second was rejected: it would only make the mistake rarer. So was having the simulator's operator vouch, since no disk had lost anything that was confirmed.
