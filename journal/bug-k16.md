# K16: clocks that are wrong together end an upload (open)

- **Found by:** the project's own records. A model then wrote a trigger.
- **Showed:** with every server's clock 30 days ahead, an upload that had just broken off was cancelled as "not carried on for a week".
- **Cause:** an upload ages by the middle of the ledgers' clocks.
- **Test:** `TestAnUploadOutlastsAJumpOfEveryServersClock`, which is expected to fail.
- **A wrong guess:** that the manual excludes it. It asks only that clocks agree, and those that follow one bad source do.
- **Why it is open:** to the ledgers this looks like a month switched off. Counting only the time that they have run would need a new record. No fix was tried.

K16's other case, a placer whose clock differs from the rest, is excluded: servers' clocks must agree within an hour, but for one ledger's. Such a placer judges a pack's ticket by its own time
(`TestATicketIsGoodForOneJobOneClusterAndOneDay` gives the rule), and ledgers judge all other uploads too. That was not run on real processes.
