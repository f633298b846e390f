# Repeated runs of every package

*A record of what was found at the commits that it names.*

A model ran the tests of every package but `cmd/capline` and `internal/ledger` over and over, on 32 cores at a load of 300 to 450, with `GOMAXPROCS` from 2 to 32.

## A plant that machines covered up

"Logs that are behind the mark elect a leader" was still uncaught after about 45 plans and 12 minutes, and showed in 1 of 7 more. Its seeds run one after another, so bad luck could take the package to its time limit.

With the plant, every group elects a leader at once. But machines then prove the rollback within half a second, and the checker looked only at what customers and machines saw.
The simulator now also demands that nobody lead the directory once the ledgers' disks have gone back and the store has not. The first plan catches the plant, and 40 plans without it pass.

## A trial of a module that has Go's runtime

`TestATrialPassesWhatIsNoDifference` demands four compared documents, and a trial gives the interpreter 15 s to start. That took up to 6 s here. The test never failed, but its like in `cmd/capline` did.
It now gives the trial ten minutes, and demands the same. Customers' trials are unchanged.

## A slow document that was too slow

`TestEachCommandThatAHoldShowsDoesWhatItSays` has a document that passes a limit of 1 s, and then reruns it with the 60 s that the status advises. It took about 11 s of CPU, and 29 s by the clock at a load of 250.
So it would fail at about twice that load, though it passed in every run that ended. It now counts a third as far, which is still a few times the first limit.

## Tasks with no record

`TestWhileAModuleCompilesAgainABidHoldsNothingAheadAndPutsJobsOffWithoutBlame` panicked in 1 of 4 runs of its package. It starts two tasks that have no record, which an agent never does, and looks at the next bid.
Usually the test has ended by the time that their runs wake. If it loses its core first, they go on to open the records.

The tasks now have empty records, and the machine ends before the test lets go of its lock. With a pause of 20 ms after the start it panicked in 10 of 10 runs before, and in none of 10 after.
