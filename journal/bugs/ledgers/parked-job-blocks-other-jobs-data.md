# One customer's parked job kept another's from starting

**Found by** two models that tested data. Workers had disk for one job's data, and kept that of the job that waited for its customer.

**Cause.** A worker kept all data that was named, in the order in which it came.

**Fix.** Shards rank their needs: in use, awaited, idle. Placers tell machines the order, and a worker that lacks room lets go of data that is listed later, unless a task reads it.
A job that is held for owners stays on the list, so that newcomers fetch its data. It is awaited only if the data would let it deal, or two held jobs would take the disks from each other for ever.

**Cost.** A bulletin with needs has two more bytes for each, so ledgers and placers must be upgraded together. Machines' messages are unchanged, and an earlier worker does not make room.

**Tests.** `TestTheDataOfAJobThatCanRunComesBeforeThatOfOneThatWaitsForItsCustomer` and `TestDataMakesRoomForDataThatIsListedBeforeIt`.
