# A passing error of the store left a ledger on a thinner line ailing for good

- **Found by:** a model that tested the ledgers, with one line of 30 Mbit/s and 12 s of errors.
- **Showed:** The status was never whole again, and the idle ledgers sent the store about 90 MiB a minute each.
- **Cause:** A trial of 16 MiB counted as stalled if it took 3 s, however steadily it moved.
- **Fix:** A large trial has stalled if it makes no headway for 3 s. One that still moves after 30 s has passed.
- **Test:** `TestALineThatIsOnlyThinDoesNotAilAfterALargeWriteHasFailed`.
- **Cost:** After a large write has failed, a ledger on a thin line may spend 30 s on one trial, and looks at no other suspect meanwhile.
