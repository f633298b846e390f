# After the way back and a new upgrade, a restore stopped a customer's submits for good

**Found by** a model that tested restores. Every `submit` exited with 6, for the lost list of a job that was deleted before the way back.

**Cause.** The way back takes later lists out of the store, and leaves the register's word of them, which the next restore inherited.

**Fix.** A restore drops the record of a list if the store lacks it, an earlier incarnation recorded it, and the one that ran last did not (`control/inherit_lists.go`).
The cluster had served without that list since. Any other lost list still stops submits.

**Tests.** `TestARestoreDropsOnlyTheListsThatItIsToldAreUnlisted`, `TestOnlyAListThatTheLastIncarnationLacksIsForgotten`.

**Cost.** A restore lists `archives/sent/`, and reads the register twice if a list is missing.
